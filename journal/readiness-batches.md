# Readiness: batches that form by themselves, a timer, or a check for each object

**The question.** A borrower learns that an object is ready through four messages: it tells its node, the node subscribes,
the owner answers, and the node passes that on. A million waits must not be four million packets, and one wait must not
be slow. We built three ways of sending them. All three subscribe once for each record and node, and none polls.

| | How | Commit |
|---|---|---|
| Self-forming | Each poll sends whatever has piled up since the last | kept; restored by `2608d48` |
| Timer | The first subscription or outcome starts a 5 ms timer at the owner or borrower, and all go when it runs out | `d78d23a` |
| One each | Every subscription and outcome is a packet of its own, on every hop | `e79e4cb` |

**Figures.** Median of three, with the range. The variants ran in turn, built with the `quick` profile, on one 32-core machine
that others were using (load 60 to 220). Packets and CPU time hardly moved with that load; wall times and tails did.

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

**What batching buys.** A thousandth of the packets and a third of the owner's CPU when outcomes come at once. Above all it keeps
the owner answering: with a packet each, a small get waits three seconds or more behind the others' packets.

**Why no timer.** Under a flood a poll already takes milliseconds, so a timer finds little more to gather: 7 to 18% fewer packets,
and the same time. When all is quiet it costs its length twice, forty times the whole round trip. A shorter timer would
cost less and gather less, and its limit is what we have. The timer's small gets had the better median in both floods,
but the ranges overlap, and we could not tell that from the machine's noise.

**A wrong guess.** We expected the borrowers' shuffle to show the difference best. It shows none that the noise does not cover,
and a packet each even had the best median. A run of small puts shares one record, and a node subscribes once for all its
reducers, so sharing has probably removed most of those messages before batching sees them.
