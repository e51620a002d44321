# An actor that was kept for its name starved a last task

## How it showed

A coordinator had a named actor that held the CPUs, and a producer whose `__ray_shutdown__` ran a task. When the coordinator ended, that
task never started, and the last batch was lost.

Found by an independent tester of the fixes.

## The cause

The named actor was [kept for the producer's last calls](last-call-did-not-find-a-name.md), and kept its resources.

## The fix

Such an actor lends its CPUs. One that holds anything else is not kept, since a GPU that is lent may have no free memory.

**A look-up still fails** for that actor. [A later entry](last-calls-task-did-not-find-a-name.md) says what else was tried.

## The cost

A node's CPUs can be overcommitted while that actor serves a last call.

## The test

`test_a_named_sibling_does_not_keep_its_cpus_from_a_last_task` in `tests/objects/test_order_of_endings.py`.
An actor that holds more is [now kept too](../actor-endings.md).
