# An older pandas or pyarrow failed without saying why

## How it showed

Of 900 generated values of pandas 3.1 and pyarrow 27, pandas 2.2 failed on 96 with errors from its internals, and gave back 7
frames that were broken or different. pyarrow 16 raised `ArrowInvalid` for 76. pyarrow 19 read them all.

Found by trying other libraries after [the same bug in Polars](older-polars-and-arrow.md).

## The cause

Only frames on the fast path were checked, and their refusal was an `UnpicklingError`. pandas promises to read only older pickles.

## The fix

Each pickled part of pandas carries the writer's major release, and an older reader raises `SerializationError`. So does a pyarrow that
does not know a type.

## The cost

Some pickled frames of pandas 3 that pandas 2 could read are refused. A pickled frame is about 150 bytes longer.

## The test

`test_an_older_pandas_refuses_the_frames_of_a_newer_one` and the test after it, in `tests/serialization/test_exact_tables.py`.
