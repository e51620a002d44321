# Exactly-once channels with flow control, from end to end

## The problem

TCP is reliable only for the life of one connection between two processes. A message between two workers crosses up to
three connections, because their nodes relay it, and any of those can break. A driver can also move to another node
while its messages are in flight. A lost message would be a lost notification, and a repeated one could release a
reference twice.

Senders must be limited too. A million results can become ready in one instant, and one subscriber may be frozen.

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| Rely on TCP, and have each part of the protocol retry its own requests | Every message would have to be idempotent, and every component would need its own timer. |
| QUIC, from the `quinn` library | Its streams end with their connection, and ours must outlive connections and cross relays. |
| **A sliding window between each pair of endpoints, inside the core** | It is about 200 lines of our own, and the simulator runs it. |

## The choice

Any two endpoints, whether nodes or processes, have an ordered, exactly-once channel for as long as both live. So the
rest of the protocol never retransmits.

- **Retransmission is go-back-N, and never on a timer.** Connections keep order, so a gap in the sequence numbers means
  a loss or a change of route. A sender that hears nothing sends only an empty probe, with exponential backoff up to
  2.5 s. The probe shows the receiver any gap, and the receiver asks for the missing packets. A peer that is merely slow
  is therefore not sent the same data twice.
- **Flow control is a window, or credit, of 16 MiB.** A channel sends no new packet while that much is unacknowledged. A
  packet takes no more messages once it has 256 KiB, which also bounds the time to handle it.
- **Acknowledgements are delayed.** They leave with other traffic, at the next tick, or after 2 MiB.
- **A slow subscriber is owed a list of ids, and not a queue of messages.** The owner turns the list into a batch when
  that subscriber's channel has credit, so the subscriber delays nobody and misses nothing.

These sizes were not compared with others. The design paid for itself later: [relays](relays.md) were cheap to add,
because a route can change at any moment for the price of a retransmission.

In [the simulator](simulator.md), a planted bug that delivered a retransmitted packet twice failed 153 of 2,000 seeds.

## Wrong guesses

- We did not count exceptions against the credit, and sent one for each task that it failed. An exception of 100 KiB
  with 10,000 dependents took 5.2 GB in their borrower. Since 8da6865 it takes under 200 MiB.
- We expected this credit to bound a node's memory. It limits what is in flight, but not what a node loads from disk in
  order to send it. That needed [a second kind of credit](byte-credit.md).
- One channel for each pair was not enough, because small messages waited behind large ones. See
  [bulk-connection.md](bulk-connection.md).

## Measuring it again

```sh
cargo test -p treadle-core channel    # loss and duplication, as a property test
python bench/storms/flood.py          # includes a subscriber that is frozen
```
