# A stripe is followed by one small packet, not three

> Stripes now leave in batches, with one reply each: see [outboxes](outboxes.md).

## The problem

On one-core virtual machines a third of the busy time went to the network, whose cost is for each packet and hardly for each byte. A
node sent 3,000 packets a second, of which half were small. A stripe of 160 KB fills three packets. It was followed by its reply on the
main connection, by its acknowledgement at the next tick, and by the reply's, and TCP acknowledged each of those. Two nodes that watch
each other also exchanged eight heartbeat datagrams a second, which is more than their data where a map pushes to hundreds of nodes.

## The options

Forty nodes shared four cores in a network namespace with an MTU of 60,000, so that each pair exchanged one or two stripes a second.
The counts are the kernel's, and include about 50,000 packets of handshakes. Each is one run, on a busy host.

| Stripes of 160 KB | TCP packets, thousands |
|---|---|
| As it was | 335 |
| **The reply carries the acknowledgement, and its own waits up to 2 s for the next stripe** | 285, 281 |
| And `TCP_QUICKACK` off after each send (b763333c) | 282 |

| Stripes of 640 KB | Short data packets, thousands | All TCP packets |
|---|---|---|
| With the reply as above | 18.5 | 255 |
| `MSG_MORE` on all but a stripe's last write (c91e18e4) | 17.4, 17.2 | 243, 246 |
| **`TCP_CORK` instead** | 5.5 | 237 |

| Heartbeats | Datagrams a second |
|---|---|
| Both nodes of a pair ping | 6,240 |
| **One pings, and the other only every 2.5 s** | 4,300 |

## The choice

A reply takes the bulk lane only when no data is under way on it, so it never waits behind a stripe. A late acknowledgement does not count
as a round trip. If the packet is lost, the pusher's probe is answered with a probe, which shows it the gap as soon as before.

The node with the lower id marks its ping when its core loop works and its last ping was answered. That is what an answer would show,
half a second later. A node that watches more than 16 others takes such a ping for an answer, for 3 s after a real one. So if only its own
datagrams are lost, it notices up to half a second later than it did.

## Wrong guesses

- `MSG_MORE` had [gained nothing before](fresh-pages.md), and we put that down to short stripes. A trace showed that any arriving
  acknowledgement pushes the held bytes out. A cork holds them.
- We expected a lost reply to show in the answer to the pusher's probe. On the bulk lane such an answer has no sequence number, as a test found.

Half of the packets that remain are TCP's own acknowledgements, and no socket option alone removes many. [Reading each burst whole](few-acknowledgements.md) later did.

## Measuring it again

```sh
python bench/node_cost.py --pin --nodes 40 --size 600 --reduces 200 --mean-bytes 32000
```
