# Six sixths did not fit in one

## How it showed

A group of twelve bundles of `1 / 6` GPU waited for ever on two GPUs. On Ray it is ready at once.

Found by a tester of placement groups.

## The cause

Amounts were rounded to the nearest ten-thousandth, so a sixth was 0.1667. With tasks that had only cost a slot.

## The fix

Amounts are rounded down, as in Ray, with a margin for decimals such as 0.57 that a float has as slightly less.

## The cost

Six tasks of a sixth now share a GPU, where five did.

## The test

`test_six_sixths_fit_in_one_and_a_decimal_amount_is_exact`.
