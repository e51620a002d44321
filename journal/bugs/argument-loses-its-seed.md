# A distribution that is an argument loses the driver's seed

## How it showed

A script called `numpy.random.seed`, and passed a frozen SciPy distribution to a call. The sample was valid, but differed from run to run.

Found by an independent tester of the clients.

## The cause

NumPy's hidden generator [is sent by name](distribution-was-not-recomputed.md), so the call draws from its worker's.

## The fix

None. bbac7872 sent it by name only in results. Every call of an executor or of Dask then drew the same number from a distribution
that was a global of the script, which is worse, so that was undone. A pickle has one entry for the generator, and a call may reach
it both through a global and through an argument.

## The cost

None.

## The test

`tests/known_issues/promise/argument_loses_its_seed.py`, which is expected to fail.
