# The simulator, and what it found

`crates/treadle-sim` runs the real `Node` and `Owner` under a network, clock, disk and set of programs that one seed
decides. A ledger that no party can see holds everything that a program is told against the promises: every value must
be one that was made for that object and the one that all other readers got, every error needs a cause that the
promises allow for, and once all refs are dropped nothing may be left anywhere.

    cargo run --profile checked -p treadle-sim -- search 100000
    cargo run --profile checked -p treadle-sim -- replay 14259

At commit d7cf199, seeds 0 to 99,999 all pass: 7.9 million tasks, 15.1 million values read and 255,023 faults,
in 403 s on 10 threads of a machine that was busy with other work.

At af2c178 seven of the same seeds failed, though the first 10,000 had passed. Four showed that a driver with no node was
handed a stream's item that never came to exist; two, that a driver which one node took for dead was ignored by it for ever;
and one, that an actor whose creator was cancelled just after claiming its name kept its callers waiting. With those mended, all
100,000 pass again at e7bd029.

Seeds from 1,000,000,000 up are bent: they pass refs from hand to hand, and kill the lenders during a cut or a pause. At cd729a2 the
first 100,000 ordinary seeds pass.

**Long is not endless.** Seed 91943 used up a budget of 3 million happenings a node while it waited out the hour for an unproved death.
Nothing was going round in circles: 40 processes were kept for the silent, and each pulsed and probed twice a second, which is how a
heal is noticed. That grows with parties and seconds, not with nodes. Over 15,000 seeds, no run's work took more than 161,033 happenings
a node, and no wait more than 44 a party a second. Work now has a million, and waiting has 100 a party a second from an account of its own.
So a wait may cost more in all than it could, if there are more than about eight parties to a node; everything else may cost less.

## Can it fail?

Bugs were planted in the core one at a time, and seeds run upwards from zero.

| Planted bug | Seeds to find it | Failing, of 2,000 | What was reported |
|---|---|---|---|
| A rerun is accepted without comparing digests | 4 | 58 | readers disagree |
| A packet that is resent is delivered twice | 10 | 153 | the core's own assertions; leaks |
| A driver that moves does not subscribe again | 222 | 8 | no progress; no answer in 30 s |
| A borrower lets go before its other holds are confirmed | 496 | 1 | an unexcused `Freed` |
| A result is acknowledged before its second copy is | 1,112 | 1 | an unexcused `NoCopy` |
| A dead holder's holds get no grace period | 1,567 | 1 | freed early |
| An actor runs calls without a lease | 1,883 | 1 | two instances of an actor |

**The first version missed three of the seven in 10,000 seeds each** (the third, fourth and sixth), when the real core
was already failing only 4 seeds in 100,000. Its links were all about equally fast, so a third party's message hardly
ever overtook another; its programs held on to refs after passing them, so one lost hold did no harm; and it noticed an
early free only if someone then read the object. It now has wires that lag throughout a run, programs that drop a ref
as they hand it on, and a question to the owner whenever a borrower lets go. That version at once found four more real
bugs. Four of the seven are still found by only one seed in 2,000, so the 700 seeds of the test suite catch the crude
mistakes, and a change to the protocol deserves a search of 100,000.

## Real bugs

With no fault at all:
- A roster that arrived in the same turn as a tick made a task with node affinity "unschedulable".
- `kill(no_restart=False)` started the new instance while the old one was still taking calls.

Copies:
- A node that was cut off one way reported results of which it had the only copy, and the owner acknowledged them.
- A rerun that wanted a trimmed piece marked the whole record lost, the pieces with two good copies included.
- A repair passed on a spilled copy unchecked. Two copies on one machine stayed there after another machine came back.
- A draining node left with its copies when the others were merely silent; could seal a put after saying goodbye; had
  its refusals counted as "no room"; and waited for tasks that were tied to it and so were waiting for it.
- A task that found no room was retried on the same node until its retries ran out, and an actor's call was run again.

Silence:
- A driver took any frame for an answer, so it never noticed a node that it could hear and not reach.
- A driver that moved kept its old node's opinion that the new one was silent, and never placed a task again.
- An idle worker kept a stale "given up" verdict, and failed its next task's read of a healthy owner.
- A driver that had been taken for dead went from node to node for ever, with its waiters unanswered.
- A driver whose node died before sending the roster had nowhere to go. A large put with no node stayed pending.
- A stalled disk was waited for twice over, which took more than 30 s.

Lifetimes:
- An abandoned attempt's children were cancelled although others held their results.
- What was lent to an attempt on a silent node was freed after 30 s, and that node then came back.
- A subscription made just as its owner's node died was never dropped.
- A worker whose job ended as it started was sent a task and no job.

The limits that only large jobs reach (budgets, credits, list lengths, the grid) were also shrunk by hand to two or
three items and 90,000 seeds run. That found three of the bugs above, and none in the limits themselves.

## What the ledger once let pass

Each of these began as a failing seed, and was taken for a limit of the design. Most were bugs, and the ledger has since been
rewritten without them: see [strict-simulator.md](strict-simulator.md).
- A rerun, and a small value read after its owner died, may hold refs that have been freed. They give a lost error.
- A driver whose TCP link is reset, and who is then unheard for 10 s, is taken for dead. It is told so.
- A drain ends the actors and owning workers that are still there after 30 s.
- A stalled disk behind a full store counts as a full disk.
- Each fault starts a waiter's 30 s again.
- Rot is found only when a copy is read, so rot and any later failure count as two.
- A call that is retried on the same instance has had its turn, and may run after later ones. A constructor that was
  written off may still run; its instance never takes a call.

Not simulated: backpressure, GPUs, links too slow to carry a frame within a beat, and clocks that run at different
rates. Nor does it time how much a fault slows a job.
