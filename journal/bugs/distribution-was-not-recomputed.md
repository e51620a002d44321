# A result with one of SciPy's distributions was not computed again

## How it showed

A deterministic task returned `scipy.stats.norm(mu, sigma)`. When its copies were lost, the rerun was refused, and the loss was final. Also,
every call of an executor drew the same number from `scipy.stats.norm`.

Found by an independent tester of the clients.

## The cause

A distribution refers to NumPy's hidden generator, which was pickled with the state that it had in that process.

## The fix

That generator is sent by name, [as its methods are](random-numbers-repeated.md). Any other generator is still copied.

## The cost

The driver's `numpy.random.seed` no longer reaches a task through such an object. Give the object a `random_state`.

## The test

`test_an_object_that_uses_numpys_hidden_generator_uses_its_readers` in `tests/serialization/test_serializers.py`.
