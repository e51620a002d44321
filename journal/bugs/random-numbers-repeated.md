# Every call drew the same random number

## How it showed

A script said `from random import random`. Of 40 calls in an `Executor` or a Dask graph, all gave one number. The processes of a `Pool`
repeated one another's numbers.

Found by an independent tester of the clients.

## The cause

That function is a method of the module's hidden generator. A script's globals travel by value, so each reader got a copy of the
driver's generator, with its state.

## The fix

The functions of `random` and `numpy.random` travel by name, and so mean what `random.random` means in the reader. A generator that is
held as an object, even inside another such as a distribution of SciPy's, is still a value, and is copied with its state.

## The cost

A seed that the driver has set no longer reaches a task through such a name. It never did through `random.random`.

## The test

`test_a_function_of_the_random_modules_draws_from_its_readers_generator` in `tests/serialization/test_serializers.py`.
