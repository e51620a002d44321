# A stream took all its large pieces at once

## How it showed

After a hundred empty pieces, a stream took 200 pieces of 4 MiB in one batch, and its reader ran out of memory.

Found by a black-box test of the store.

## The cause

A piece on another node counted at its record's mean, and batches grew fourfold for as long as they were light.

## The fix

A record's locations give the size of its largest piece. A batch ends before it would have 32 MiB if each piece of unknown size were that large.

## The cost

In a skewed shuffle, the readers of small pieces on other nodes take more batches. Each commit looks at the sizes of its pieces, and each record's locations have one more number.

## The test

`stream_takes_all_large_pieces_at_once_after_small_ones`, among the fixed issues.
