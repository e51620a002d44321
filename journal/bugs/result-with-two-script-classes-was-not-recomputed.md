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

The worker notes the classes that come with a function. Before each task it gives them those members again, if another
copy has replaced them. What a task sees then depends only on its function, its arguments and what it reads.

## The cost

One call in Python before each task whose function has classes that travel by value.

## The test

`test_a_result_with_two_classes_is_computed_again_although_its_worker_had_been_sent_one_again` in
`tests/faults/test_repeatable_results.py`.
