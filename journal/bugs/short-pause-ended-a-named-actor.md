# A short pause failed a task that created a named actor

## How it showed

A task created a named actor and returned its handle, and its node was paused for 6 s. With `get_if_exists` the actor
was soon dead. Without that, the task failed with `ActorAlreadyExistsError`.

Found by an independent tester of the core.

## The cause

A speculative attempt found the name taken by the first attempt. With `get_if_exists` it won with a handle that did not
keep the actor alive, and the first attempt's handle was discarded. Otherwise its exception became the task's result.

## The fix

`get_if_exists` gives a handle that counts, whether it created the actor or found it. An attempt's exception is ignored
while a straggler may only be paused. If that straggler is given up on, the task is retried as usual. Generators, and
stragglers on degraded nodes, are not waited for in this way.

## The cost

An actor that was found with `get_if_exists` can live longer than on Ray. While a task's first attempt is silent, its
exception comes up to 15 s later, and may take a retry and one more run.

## The test

`test_a_short_pause_does_not_fail_a_task_that_creates_a_named_actor`.
