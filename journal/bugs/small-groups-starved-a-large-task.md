# Small groups starved a large task

## How it showed

Ten threads each kept a group of one CPU for a moment, again and again. A task that needed all four CPUs never ran.

Found by a tester.

## The cause

A large task's reservation held back only tasks, and took no bundle to be about to end. Claims were granted before any task was looked at.

## The fix

The rule: a group does not take some of a resource of which an earlier task needs more, once that task has waited twice as long as the groups and tasks in its way have lasted.
Its creator is told that the node has nothing free, and so tries other nodes.

Counting young bundles in the task's own reservation would be simpler. But a group that lasts for hours would then idle the rest of its node for as long as the task had waited, whereas now tasks still use that room.
Holding groups back for tasks of any size would put each group behind its job's whole queue.

Small actors starved large tasks and groups in the same way. An actor now gives way to a task by the same rule, and a group waits for young actors as it does for young bundles.

At first any actor younger than half of the wait was expected to end, so a new lasting one idled its node for as long as the large task had waited. Found by a black-box test of this fix.
An actor of 10 s now counts as lasting. **Still open** is a stream of actors that each live for longer than that.

## The cost

A small group or actor can wait for as long again as the large task had, but only 10 s for an actor to end. A node with no claim does no more work.

## The test

`small_groups_that_keep_coming_do_not_starve_a_task_that_needs_their_whole_node` and the three tests after it, among the staged faults. The script that showed it on real processes passed too.
