# A get finds a loss late while it also waits for a slow task

## How it showed

In storms 5031003176 and 5031005161, a get waited 15 s or more for tasks, and only then found that another of its objects was
damaged. In 5031001458 and 5031003311 the other object's holders were behind packet loss or a partition. Each error came over 30 s
after the fault.

Found by the simulator.

## The cause

A get reads nothing until all its objects are ready. Until then it hears only of the losses that an owner finds, and an owner finds
damage, or a lossy path that still passes heartbeats, only when somebody reads.

## The fix

A waiting get [checks its ready objects once](get-beside-a-slow-task-was-told-late.md). To find damage at any moment, it would have to
read them again every few seconds, and that was not built. The error does come within 30 s of the read.

## The cost

None.

## The test

The staged test `a_get_that_also_waits_for_a_slow_task_is_told_in_time_of_a_loss_that_only_a_read_can_find`.
