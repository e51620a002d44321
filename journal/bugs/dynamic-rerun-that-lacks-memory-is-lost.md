# The items of a dynamic generator are lost if its rerun lacks memory or disk space

## How it showed

A deterministic generator with `num_returns="dynamic"` lost the only copy of its item. Its first rerun raised `MemoryError`, and the
item was lost for good, although any later run would have succeeded. A streaming generator's rerun is tried again.

Found by an independent tester of the fixes.

## The cause

As in Ray, the exception of a dynamic generator becomes its last item. The worker does that in a rerun too, so it never reports
[a hindered rerun](hindered-rerun-lost-its-result.md). The owner sees an item with other bytes, and forgets the task.

## The fix

**This is open, and no fix has been built.** A rerun should raise such an error, unless it has repeated every item of a first run that
ended in the same way. But a worker cannot tell a rerun from a retry, nor does it know how the first run ended. Raising in every attempt
but the first would make a retry lose the items that came before its error. So the owner must either tell the worker, or be told
that the last item stands for a lack, and both need a change to the protocol.

## The cost

None.

## The test

`tests/known_issues/loss/dynamic_rerun_that_lacks_memory_is_lost.py` shows it.
