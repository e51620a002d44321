# A task waited for ever on a full node, while a halted process held its resource on another

## How it showed

After a pause in which an actor had been replaced, a task that needed its licence sometimes never ran.

Found by a fault test of exclusive resources, which timed out now and then on a busy machine.

## The cause

A node evicts only at a tick, and only for a task that is queued there. The task found the old node busy and went on to the node of the new instance. The old node would have said that it had room only once the licence was free, so the task never came back.

The test had a race of its own. A process's other threads run on until the one that got SIGSTOP has a CPU, so a call could be answered by a node that the test took to be frozen.

## The fix

At each tick a node takes back its signal of being busy if an eviction would make room, and evicts at once for a task that then comes. The tests' `freeze` waits until every thread has stopped.

## The cost

None that was measured.

## The test

`test_a_task_that_has_gone_on_to_a_full_node_comes_back_for_what_a_halted_actor_holds`, in `tests/scheduling/test_room_after_a_silence.py`.
