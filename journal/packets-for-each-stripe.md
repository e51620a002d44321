# A stripe is followed by one small packet, not three

## The problem

On one-core virtual machines a third of the busy time went to the network, whose cost is for each packet and hardly for each byte. A
node sent 3,000 packets a second, of which half were small. A stripe of 160 KB fills three packets. It was followed by its reply on the
main connection, by its acknowledgement at the next tick, and by the reply's, and TCP acknowledged each of those. Two nodes that watch
each other also exchanged eight heartbeat datagrams a second, which is more than their data where a map pushes to hundreds of nodes.

### The roofline, derived afterwards from recorded figures

A stripe of 160 KB needs three packets and one reply, so four, apart from TCP's acknowledgements. It had six, and now has four while
stripes keep coming. Forty nodes are 780 pairs, and one ping and its answer twice a second would be 3,120 datagrams. The 4,300 below
are 1.4 times that.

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

- We first turned `TCP_QUICKACK` off at the sender, saw no gain, and concluded that no option would remove TCP's own acknowledgements.

## TCP's own acknowledgements

On 100 real machines a node sent 94 MiB/s to 10 sinks, but only 64 to 99, with 17 small packets for each stripe. The roofline is plain TCP's 136.
`ss` showed one acknowledgement for each segment. A link that has been idle for 200 ms acknowledges its next 16 packets at once, and a stripe has about ten.

These are means over 12 s of the maps of one job of 256 GB, in single runs on the same 100 machines, whose default is BBR. af7deda8 has the switch.

| With 99 sinks | MiB/s | Packets a second |
|---|---|---|
| As it was | 56, 57 | 2,700 |
| Cubic | 64 | 3,030 |
| Reno | 65, 62 | 2,990 |
| **`TCP_QUICKACK` off at the reader** | 66 | 2,640 |
| That with Reno | 68 | 2,700 |
| That with Reno, set only between frames | 66 | 2,680 |
| That with Reno, and the core's thread under `SCHED_BATCH` | 61 | 2,470 |

Through the grid, whose links are never idle, Reno and the option together gave 87 against 89. Reno adds too little to be worth overriding a machine's choice.

The option is now set only after a read of 32 KiB, which we did not time against setting it at every read. Set at every read, it may have slowed 20 KB transfers on a lossy link from 8 ms to 10,
and the test of a full link of 8 Mbit/s failed once. That test then passed 40 times on the same code, so its cause is not known.

## Measuring it again

```sh
python bench/node_cost.py --pin --nodes 40 --size 600 --reduces 200 --mean-bytes 32000
```
