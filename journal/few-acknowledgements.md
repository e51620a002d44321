# A tunnelled link reads each burst whole

## The problem

The small virtual machines of the [heavy night](runs/where-the-time-goes.md) send packets of 60,000 bytes through a tunnel on their
one core. Any packet costs about 0.35 ms there. A MiB fills 17.5, and TCP added ten acknowledgements.

Linux acknowledges every second packet, every read that follows two, and each of the first 16 packets after a rest. It holds an
acknowledgement back only while unread bytes are narrowing the window, and for 40 ms at most.

## The options

All figures are from `bench/links/tunnel.c`, which stands in for that tunnel, with 14 hosts on seven busy cores. Each is one run.
First, bare TCP in Python, with batches of 2 MiB to each peer in turn and eight in flight:

| | Acknowledgements a MiB | All packets | CPU, ms a MiB |
|---|---|---|---|
| Read at once | 10.8, 10.7 | 29.8 | 9.6, 9.1 |
| Read every 15 ms, in reads of 4 MiB, with a buffer of 1 MiB and `TCP_QUICKACK` off | 4.4 | 23.8 | 7.5 |
| **Instead read when a burst has ended, at 1 MiB, or after 25 ms** | 3.5, 3.4 | 23.0 | 8.6, 7.5 |
| That, but with a buffer of 4 MiB | 4.5 | 24.0 | 9.4 |
| That, but in reads of 256 KiB | 4.1 | 23.6 | 9.5 |
| That, and also when nothing has come for 3 ms; for 7 ms | 4.5; 3.6 | 24.0; 23.2 | 7.9; 7.9 |
| The last two with Reno, which does not pace as this machine's BBR does | 3.3; 3.1 | 23.0; 22.7 | 7.0; 7.3 |

A fixed pause delays every small reply, and caps a lone link at a window for each pause. Then Treadle's own shuffle, with stripes of 2 MB.
These are the later runs on each cluster, since a first one also opens the links:

| | Acknowledgements a MiB | All TCP packets, messages included |
|---|---|---|
| As it was | 9.8, 10.0 | 29.4, 29.7 |
| Wait 2 ms for the next packet, for each link that is waiting (df22b77a) | 5.4, 5.9, 5.8 | 24.9 to 25.5 |
| **Wait 4 ms, for each link that has had a burst since its last rest** | 5.0, 4.6, 4.8 | 24.1 to 24.6 |

| Two nodes in that tunnel | As it was | Now |
|---|---|---|
| Objects of 128 MiB: packets a MiB; seconds for six | 23.2, 22.4; 2.8, 3.2 | 18.6; 2.4, 2.2 |
| A call with an answer of 100 bytes: the median, ms | 1.5, 2.7 | 1.5, 1.2 |
| Of 500 KB | 6.4, 8.9 | 8.5, 4.9 |
| Of 3 MB | 25, 27 | 24, 20 |

The times vary with the machine's load, and show only that nothing large was lost.

## The choice

- **A burst shows its own end.** The sender corks, so only its last packet is short. While the unread bytes are a whole number of full packets,
  more are coming. So the protocol has no part in this, and a small message is read at once.
- **A sender may be waiting for the acknowledgement.** A lone link therefore waits only 4 ms for a next packet. A node with eight busy links
  waits 30 ms, since it has other things to do.
- **Only a tunnel is paced:** packets of 16 KiB or more, and no round trip under 0.1 ms. Ethernet, loopback and veth are read as before.
- **Its window starts at 2 MiB,** which also bounds what the kernel holds for a link. After 16 MiB with no rest it gets 8 MiB, as other links have.
- `TCP_QUICKACK` is cleared after each read, and again when the link rests.

## On 400 real machines

The first version ran beside three other changes, so its own gain there is not known. The night's packets were counted outside the tunnel, which adds its own
and cuts ours in two when a node has many peers: 34 a MiB at the peak, and 44 in all. The mean machine's node used 29 s of CPU in two nights, against 46 before
all four changes. The model allows 18.

We suspected fresh pages, since 220 of the machines came near the level at which a node gives its freed pages back. But while the maps ran, a node's share
of its core was 18 to 20% at every level of available memory. The available memory did fall by about 1 GiB, which may be the pool growing beyond its store. Nothing was changed for that.

## Wrong guesses

- `SO_RCVLOWAT` looked like the way to be woken once for a frame. We did not build it, because the kernel acknowledges at once whenever less than that mark is unread.
- We had [found nothing in `TCP_QUICKACK`](packets-for-each-stripe.md) by itself. It matters only once reads are few.

## What is left

Half of the remaining acknowledgements follow reads, at one for every 370 KB, because BBR spreads a burst over more time than a receiver may wait.
Its timers also cost: over veth, two nodes' bulk threads used 3.3 and 3.7 s with Reno, against 5.3 and 4.6 s. We leave the choice of
algorithm to the machine, since BBR is what keeps a lossy path usable.

## Measuring it again

```sh
python bench/links/machines.py --nodes 14 --tunnel 100 'transfers.py pieces 140 280 100000'
python bench/links/machines.py --tunnel 100 'transfers.py objects 6 128' 'transfers.py trips 1000 100'
```
