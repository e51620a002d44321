# pandas frames were read-only

## How it showed

Assigning to a frame with a `MultiIndex`, a regular `DatetimeIndex` or a column of lists raised `ValueError`. So did
`cumsum` of any `Int64` column, and assigning to a column of zoned times after a Dask shuffle.

Found by the independent review of a92818d.

## The cause

Stored memory was read-only. Only frames on the fast path were marked for pandas' copy-on-write, and some of pandas'
functions write without consulting that mark.

## The fix

Each reader now has [private memory](a-reader-could-change-a-saved-array.md), so pandas is given writable arrays over
it, on the fast path and inside pickles alike. Two frames in one pickle never share an array. The shuffle copies what it
takes from Arrow.

## The cost

A column that is in a value twice, as in `[frame, frame['a']]`, is stored twice. Another library's extension array is
copied when it is read.

## The test

`test_every_pandas_frame_can_be_changed_and_only_that_frame_changes` in `tests/serialization/test_exact_tables.py`.
