# A set that holds `None` is not computed again

## How it showed

A task returned a set of tuples with `None`. When both copies were lost, so was the result, for good.

## The cause

In Python 3.11 the hash of `None` is its address, which no hash seed fixes. The rerun's set has another order, so its
bytes differ and it is refused.

## The fix

This bug is open, and no fix was built. The fast pickler has no hook for sets, through which they could be sorted.
Changing the hash of `None` would corrupt the dictionaries that Python has already made, and fixed addresses would
weaken every worker against attacks. Python 3.12 gives `None` a constant hash.

## The cost

None.

## The test

`tests/known_issues/loss/set_with_none_is_not_recomputed.py`, which is expected to fail.
