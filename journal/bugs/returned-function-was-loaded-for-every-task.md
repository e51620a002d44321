# A remote function from a result was loaded again for every task

## How it showed

A task returned a remote function, and 150 tasks were given that result and called the function. It was loaded 150 times, so its
globals did not last. The workers kept every copy, until they were replaced for their memory.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](result-with-a-remote-function-was-not-recomputed.md) had each reader of a result draw a new id for the function.

## The fix

The id is made from the result's name and the function's position in it. It is the same in every run and for every reader.

## The cost

Each remote function or class in a result takes about 20 more bytes.

## The test

`test_each_remote_function_of_a_result_is_loaded_once_in_a_worker_however_often_it_is_read`.
