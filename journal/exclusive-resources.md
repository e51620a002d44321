# A GPU is never lent

## The problem

A node lent all of a worker's resources while the worker was frozen, its owner or its reader was silent, or only silent processes had
handles to it. It also freed those of a halted worker that stayed for its children. The process still had the GPU's memory, and could go on
using it, so two processes had one GPU and nobody was told. Three known issues showed that. [A placement group](placement-groups.md) would
have reserved nothing.

## The options

| Option | Result |
|---|---|
| Lend, and pause the lender afterwards while a borrower runs | What there was. A borrower that is an actor, or is blocked, may never end, so the two [shared](bugs/actor-shares-what-it-lent.md). |
| Never lend, and kill nothing | Built earlier and undone: [one lost machine kept its job's GPUs for an hour](bugs/lost-machine-blocked-healthy-actors.md), and a retry waited for the actor of its own first attempt. |
| Kill every holder whose owner is given up on | Not built. A pause of 15 s would destroy the state of actors that may not be restarted. |
| **Never lend, and kill only what can be replaced, and only while other work waits** | Chosen. |

## The choice

`node/executor/evictions.rs` has the rule. A node could not know two of the facts that it needs, so an owner now sends them with each actor
or generator that has more than CPUs: whether a restart is left, and which attempt created it. While that creator is silent, the node asks the
creator's own owner whether the attempt still counts.

A GPU task's worker runs only that task by default. The next task used to start while that process was still exiting. It now waits for the exit.

The worker's flags became three states: how far its program has got, its role, and what the node means to do with it. One flag, `has_stopped`,
turned out never to be read.

## Wrong guesses

- **"Only an exit frees it" cannot hold to the letter.** A GPU task that returns the ref of another GPU task leaves a worker which must stay for
  that child. Holding the GPU would hang the program, and killing the worker would fail it. A task with a custom resource would also need a
  process of its own each time. So code that has ended in good order gives its resources back if its process is kept, or has to stay.
- The number of an actor's attempt seemed to say whether a restart is left. It also rises when a node hands the constructor back.
- An actor that only silent processes have handles to is not killed, even with restarts left. Its owner would restart it at once, until none was left.

## The cost

A GPU idles while its holder may not be restarted and its owner is silent, for up to an hour. `why` names the job. At first only the attempt that
created the holder was asked about, and [not its ancestors](bugs/retry-waited-for-its-grandchilds-gpu.md).
A GPU task that leaves a thread running keeps its GPU for up to 20 s. An idempotent task with a custom resource gets no early second
attempt on its frozen worker's node.

## Measuring it again

```sh
pytest tests/scheduling/test_exclusive_resources.py
```
