# An overridden namespace package went unnoticed

## How it showed

Two of a driver's folders had `conf/rates.py` and no `__init__.py`. A node without the first imported the second's in
silence.

Found by a black-box test of a job's surroundings.

## The cause

The comparison listed only modules and regular packages.

## The fix

It descends into namespace packages, and notes each overridden module by its full name.

## The cost

None.

## The test

`tests/api/test_surroundings.py`.
