# A result with two of the script's classes was not computed again

## How it showed

A deterministic task returned instances of two classes of the script. Its worker had earlier been sent one of them as
another task's argument. When the only copy was lost, the rerun had other bytes, and the result was lost for good.

Found by an independent tester of the fixes.

## The cause

Each copy of a class that a worker reads replaces the class's members. The function was cached, so its classes had
whatever members had come last. Whether their methods shared their globals therefore depended on the worker's history,
and a pickle records that.

## The fix

A result now [has the members that came with its function](../classes-in-results.md), and nothing in the worker is put back.

Two earlier fixes were built, and both were undone because they [gave wrong answers with no
fault](class-attributes-were-reset-between-tasks.md). The first gave a function's classes their members again before each
task. The second did so only for members that no task had assigned.

A class's attributes, its methods' globals and the state of imported modules may all describe one cache. Putting back any part
of that can tear it, and only loading the function anew puts back all that is its own. That would drop each cached model
whenever an argument brings a class. Writing the methods' globals apart, or merging them, would change what a function of
the result sees when another assigns a global.

## The cost

A class that an earlier task has replaced is pickled twice more for each result.

## The test

`test_a_result_with_a_scripts_classes_is_computed_again_although_an_earlier_task_brought_one_again`.
