# Batch notifications as they pile up, with no timer

## The problem

A borrower, which is a process that has a ref that another process owns, learns that the object is ready through four
messages. It tells its node, the node subscribes to the owner, the owner answers, and the node passes the answer on. A
million waits must not become four million packets, and a single wait must not be slow.

## The options

We built three ways of sending those messages. All three subscribe once for each record and node, and none of them
polls.

| | How | Commit |
|---|---|---|
| Self-forming | Each turn of the event loop sends whatever has piled up since the last turn | kept; restored by `2608d48` |
| Timer | The first subscription or outcome starts a 5 ms timer at the owner or borrower, and everything is sent when the timer fires | `d78d23a` |
| One each | Every subscription and outcome is a packet of its own, on every hop | `e79e4cb` |

Each figure is the median of three runs, with the range. The variants ran in turn, built with the `quick` profile, on
one 32-core machine that others were using (load 60 to 220). Packets and CPU time hardly moved with that load; wall
times and tails did.

| | Self-forming | Timer | One each |
|---|---|---|---|
| **One borrowed object** (`borrowed_round_trips.py --nodes 4 --count 200`), p50, ms | **0.26** (0.25-0.42) | 10.75 (10.75-10.77) | 0.44 (0.30-0.46) |
| **A million outcomes in one instant** (`flood.py --hold 0.5 --fail`) | | | |
| until every waiter knows, s | 1.9 (1.7-3.9) | 1.9 (1.8-2.6) | 4.8 (4.4-6.1) |
| the owner's packets | 851 | 701 | 1,005,366 |
| the owner's CPU, s | 1.5 (1.2-1.7) | 1.35 (1.3-1.4) | 4.45 (4.35-4.6) |
| small gets, p99 of the worst window, ms | 258 (229-497) | 195 (106-283) | 3,810 (3,006-6,949) |
| **A million tasks run** (`flood.py --hold 0.5`) | | | |
| until every waiter knows, s | 6.0 (5.6-9.6) | 7.2 (5.9-8.0) | 7.9 (7.0-10.6) |
| the owner's packets | 15,249 | 14,178 | 1,018,663 |
| the owner's CPU, s | 5.4 (5.0-6.0) | 5.45 (5.2-5.6) | 7.6 (7.45-8.5) |
| small gets, p99 of the worst window, ms | 237 (207-503) | 167 (136-584) | 3,441 (2,724-5,053) |
| **Borrowers' shuffle** (`shuffle.py --form puts --size 1000`, 32 nodes), s | 4.2 (2.5-4.4) | 3.1 (2.4-5.7) | 2.8 (2.4-3.0) |

## The choice

We kept the batches that form by themselves.

When results come all at once, batching needs a thousandth of the packets and a third of the owner's CPU time. Above
all, it keeps the owner responsive. With a packet for each result, a small `get` waits three seconds or more behind
other processes' packets.

A timer adds little. Under a flood, one turn of the event loop already takes milliseconds, so the timer saved only 7 to
18% of the packets and no time. When all is quiet, a wait pays for the timer twice, which is forty times the whole round
trip. A shorter timer would cost less and gather less, and a timer of zero is the design that we kept. Small gets had a
better median with the timer in both floods, but the ranges overlap, and we could not tell that difference from the
machine's noise.

## Wrong guesses

We expected the borrowers' shuffle to show the difference best. It shows none that the noise does not cover, and a
packet for each message even had the best median. A run of small puts shares one record, and a node subscribes once for
all its reducers, so sharing has probably removed most of those messages before batching sees them.

On real machines we later found a limit: these batches stay small when the cost of a packet falls on another process.
See [fan-out-limit.md](fan-out-limit.md).

## Measuring it again

Check out each of the three commits, build it with `make build PROFILE=quick`, and run:

```sh
python bench/storms/borrowed_round_trips.py --nodes 4 --count 200
python bench/storms/flood.py --hold 0.5 --fail
python bench/storms/flood.py --hold 0.5
python bench/shuffle.py --form puts --size 1000 --address HOST:PORT   # a running cluster of 32 nodes
```
