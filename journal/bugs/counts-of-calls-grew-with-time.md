# The count of system calls for each piece grew with time

## How it showed

On a busy machine all six cases of `test_a_piece_costs_no_more_than_it_did` passed their limits, by up to 84%.

Found by a run of CI.

## The cause

A busy node reads `/proc` and `/sys` to watch its memory, and exchanges heartbeats. Two nodes make about 1,200 such calls a second, however few pieces move. They were a fifth of the count in a run of 2 s.

## The fix

The test counts those calls apart, and limits them by the second. Each limit for a piece was lowered by what they had contributed, so its slack is the same.

## The cost

None.

## The test

`tests/scale/test_counts.py`.
