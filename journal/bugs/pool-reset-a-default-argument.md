# A `Pool` reset a function's mutable default argument for each chunk

## How it showed

A script's function counted its calls in a default argument. In a pool of one process it counted 1, 1, 1, and not 1, 2, 3.

Found by an independent tester of the clients.

## The cause

A script's function travels by value, and each chunk unpickles it again. A process kept the function's globals, but not its defaults
or its attributes.

## The fix

A new copy takes those of the last, if both were sent with the same code, defaults and attributes.

## The cost

A process takes a digest of the defaults for each chunk.

## The test

`test_a_scripts_function_keeps_its_defaults_and_attributes_until_it_is_sent_with_others` in `tests/libraries/test_multiprocessing_pool.py`.
