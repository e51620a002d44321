# A deterministic simulator runs the real state machines

> [strict-simulator.md](strict-simulator.md) later replaced the rules by which the simulator judges errors.

## The problem

Bugs in a distributed protocol need a rare order of messages and faults. A test on real processes meets few such orders,
and cannot replay the one that failed.

## The options

Only one design was built (22893fa). A library such as `turmoil` or `madsim` would have simulated an async runtime,
which the core does not need, because it is already [a pure state machine](re-entrancy.md).

To see whether the simulator can fail, we planted bugs in the core one at a time, and ran seeds upwards from zero.

| Planted bug | Seeds to find it | Failing, of 2,000 | What was reported |
|---|---|---|---|
| A rerun is accepted without comparing digests | 4 | 58 | readers disagree |
| A packet that is resent is delivered twice | 10 | 153 | the core's own assertions; leaks |
| A driver that moves does not subscribe again | 222 | 8 | no progress; no answer in 30 s |
| A borrower lets go before its other references are confirmed | 496 | 1 | an object was freed with no allowed cause |
| A result is acknowledged before its second copy is | 1,112 | 1 | an object was lost with no allowed cause |
| A dead borrower's references get no grace period | 1,567 | 1 | freed early |
| An actor runs calls without a lease | 1,883 | 1 | two instances of an actor |

## The choice

The simulator runs the real node and owner under a network, a clock, a disk and a set of programs that one seed decides.
A checker that no simulated process can see compares everything that a program is told with the promises. Every value
must be one that was made for that object, and the same one that all other readers got. Every error needs a cause that
the promises allow. Once all refs are dropped, nothing may be left anywhere.

Four of the seven planted bugs are found by only one seed in 2,000. So the 700 seeds in the test suite catch crude
mistakes, and a change to the protocol deserves a search of 100,000.
[runs/simulator-searches.md](runs/simulator-searches.md) lists the real bugs that the early searches found.

The simulator did not model backpressure, GPUs, links too slow to carry a frame between two heartbeats, or clocks that
run at different rates. Nor does it time how much a fault slows a job.

## Wrong guesses

**The first version missed three of the seven planted bugs in 10,000 seeds each** (the third, fourth and sixth), at a
time when the real core was failing only 4 seeds in 100,000. There were three reasons. Its links were all about equally
fast, so a third party's message hardly ever overtook another. Its programs kept refs after passing them on, so one lost
reference did no harm. And it noticed an early free only if someone then read the object.

Since 428655a it has links that lag throughout a run, and programs that drop a ref as they pass it on. It also asks the
owner whether an object still exists whenever a borrower drops it. That version at once found four more real bugs.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- search 100000
cargo run --profile checked -p treadle-sim -- replay 14259
```
