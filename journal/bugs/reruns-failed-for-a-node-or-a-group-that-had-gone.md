# Reruns failed for a node or a group that had gone

## How it showed

A deterministic result was lost for good if its task or a subtask was tied to a node that had been restarted or drained, if a subtask ran in a removed group, or if the task asked for its group after that was removed. A rerun whose bundle an actor had filled waited for ever.

Found by a black-box test of reruns.

## The cause

Only the rerun itself was freed, only from a removed group, and it then forgot that group.

## The fix

`owner/tasks/untying.rs` has one rule for a rerun and for the tasks and actors that it starts. One whose node has gone prefers another node of that machine, and after 5 s takes any. One whose group has gone runs outside it, and is still told that it is inside. One that waits for room in its bundle takes turns outside and inside, each twice as long as the last. To a rerun, another process's removed group is ready.

## The cost

A rerun may repeat its effects on a machine that its task was not given, or beside a full bundle. Its result is still accepted only if it has the same bytes.

## The test

`tests/faults/test_tied_reruns.py`.
