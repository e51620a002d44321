# The items of a dynamic generator are lost if its rerun lacks memory or disk space

## How it showed

A deterministic generator with `num_returns="dynamic"` lost the only copy of its item. Its first rerun raised `MemoryError`, and the
item was lost for good, although any later run would have succeeded. A streaming generator's rerun is tried again.

Found by an independent tester of the fixes.

## The cause

As in Ray, the exception of a dynamic generator becomes its last item. The worker does that in a rerun too, so it never reports
[a hindered rerun](hindered-rerun-lost-its-result.md). The owner sees an item with other bytes, and forgets the task.

## The fix

The owner tells the worker that an attempt is a rerun, with the flag that already told a constructor of a restart. A rerun raises
such an error, as a streaming generator does, and has done its work once it has passed every item that could be lost. Nothing is
given up by that: an error names its process, so the item that stands for one could not be repeated anyway, and the list of the
items is so small that it is never stored. A first run and a retry are unchanged.

A hindered rerun of any task now also stops once nothing that it makes is missing, as when the holder was only paused.

## The cost

At first it caused [an endless rerun](lost-error-of-a-dynamic-generator-was-rerun-for-ever.md) if the first run itself had ended for lack of memory.

## The test

The two tests of dynamic generators in `tests/faults/test_hindered_reruns.py`, and
`test_a_rerun_that_runs_out_of_memory_is_not_tried_again_once_the_holder_is_back`.
