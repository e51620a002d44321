# A drained worker gives its unstarted tasks to the driver

## The problem

Five known issues were drains that never ended. In each, a halted worker stayed because it owned unfinished work, and only saved
records could change their owner. The work was [tasks that only that node could run](bugs/drain-waited-for-tasks-that-only-its-node-could-run.md),
[a task whose input had vanished](bugs/drain-waits-for-a-task-whose-input-has-vanished.md), [a call that waited for a silent
driver](bugs/drain-waits-for-a-call-of-a-silent-job.md), [actors that held each other](bugs/drain-waits-for-actors-that-hold-each-other.md), and an endless task.

## The options

Only the last was built. The others were judged by reading the code.

| Option | What it would cure | Why not |
|---|---|---|
| The halted process attaches to another node, as a driver does. | All five, in appearance | The process is still on the machine. The drain would report success, and the machine's removal would then lose the work. |
| The worker's whole `Owner` is serialised, and a node that stays runs it. | Four, and the wait for an actor that is needed | Every node and process infers a worker's death from its node's. One that is cut off cannot be told of the move, and may later prove that death by itself, so every node must acknowledge first. About 260 types would have to be serialisable for ever, and several rely on the identity of an `Arc`. |
| The worker drops the work. | All five | [Tried before, and it lost accepted work.](bugs/drain-dropped-tasks-of-a-restarting-node.md) A [deadline](drain-deadlines.md) now does so on request, and says so. |
| **The driver submits the tasks anew.** | The first two | Chosen. |

**So the common cause is only partly removed.** Three of the five still need a deadline, or the end of their job. The second option is the
one that would remove it.

## The rule

Once a drain is out of time, a worker gives the driver its unfinished tasks, calls and actors, if none of them is running and no other process
can know the id of any. Generators, named actors, last calls, work in a placement group and tasks that have spent a retry stay.
So do [calls to an actor that is not transferred with them](bugs/transferred-call-held-up-the-drivers-calls.md).

## Wrong guesses

We took "no other process has a ref" to mean "nobody knows the id". But a `Queue` keeps the items that an attempt has read for the next
attempt with the same id, and would count them as consumed once the old task had gone. So a task that the drain has stopped is transferred only if
its worker says, as it exits, that it has never submitted anything. That holds for the usual leaf task.

## What it costs

Nothing outside a drain that has run out of time. The protocol has three more messages.
