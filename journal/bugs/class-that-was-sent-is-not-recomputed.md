# A result was not computed again if a class in it had been sent before

## How it showed

A task defined a class, passed an instance to a subtask, and returned another. When the only copy was destroyed, the
result was lost for good. So was an actor class that the task had instantiated, and an instance of a class that a
subtask had defined.

Found by the developer who fixed [results with remote functions inside](result-with-a-remote-function-was-not-recomputed.md).

## The cause

A class that travels by value has an id, by which readers see that two copies are one class. It is given when the class
first travels. In a result it is made from that result's id, and anywhere else it was drawn at random. A rerun drew
another.

## The fix

A task now makes the id from its own id, a count, and a digest of the class. Two attempts that define the class alike
give it one id. Two that define it differently give two, so nobody gives the instances of one the methods of the other.

**That left a class that another task has named:** a subtask, or an earlier task in the same worker. The
rerun has new subtasks and another worker, so the class that it gets is a new class. The id must stay the same if the
result is to have the same bytes, and no id can. One made from the content alone would merge the classes of two calls of
one factory, which Python keeps apart. A new id in each result would split one class in two for a reader that also has
an instance from the subtask. Either makes `isinstance` and `==` answer wrongly with no fault at all, which is worse
than the error. It was cured by [telling the rerun the first run's ids](../classes-in-results.md).

## The cost

A class that a task defines is pickled once more when it is first sent.

## The test

`test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history`, with "classes that the task has
sent". The test after it guards against merging classes.
`test_a_class_that_another_task_has_named_is_the_same_class_after_a_rerun` has the rest.
