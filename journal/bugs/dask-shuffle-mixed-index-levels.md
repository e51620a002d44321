# A Dask shuffle mixed the levels of an index

## How it showed

The levels of an index were named 1 and 2, as after `read_csv(header=None)`. A shuffle turned the key `(10, 101)` into
`(10, 10)`, with no error. A shuffle of `Decimal("1E-50")` raised `InvalidOperation`.

Found by an independent tester of the clients.

## The cause

The levels were asked for by number, which pandas takes for a name first. Arrow accepts a decimal with a scale of over
38, but cannot give it back.

## The fix

The names are dropped before the levels are read. Such decimals travel as slices of the frame.

## The cost

None.

## The test

`test_a_shuffle_keeps_the_levels_of_an_index_whose_names_are_numbers`, and the case `tiny decimals`, in
`tests/libraries/test_dask_parts.py`.
