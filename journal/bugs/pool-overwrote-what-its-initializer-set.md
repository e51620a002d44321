# A pool overwrote a global that its initializer had set

## How it showed

A script made pools in a loop, with `Pool(1, set_up, (weights,))`, where `set_up` stored its argument in the global
`weights`. Every pool computed with the last weights.

Found by an independent tester of the clients.

## The cause

A process told that it had changed a name by comparing its value with the one that was sent. The initializer assigned
the very object that had been sent, so the next function's copy replaced it.

## The fix

Every global and class attribute that comes with the initializer keeps its value, as after a fork.

The first fix also froze each global that a function's code could assign. An independent tester of the fixes found that
one `map` then mixed two values, since each process froze the name when it first saw it. That was worse, and is undone.
So a global that came only with a later function, and that it sets to the very value that it has, follows the script.

## The cost

Those names no longer follow later changes in the script. They do not in the standard pool either.

## The test

`test_a_process_keeps_a_global_that_it_set_to_the_value_that_the_script_then_had` in
`tests/libraries/test_multiprocessing_pool.py`.
