# A shuffle gave rows the matrices of other rows

## How it showed

`by_key` of a slice of a table with a 2 x 3 matrix in each row gave 150 of 200 rows other numbers. So did matrices inside a struct, a list, a map, a union or a tensor.

Found by a black-box test of values. The generated test then showed it in pandas frames that also have a column of objects.

## The cause

pyarrow's `take` misplaces the offset of a fixed-size list of fixed-size lists that has no nulls. Treadle called it on the slice, and so did pandas.

## The fix

`take` is given only a copy, which has no offset at any depth. Treadle takes a pandas frame's Arrow columns and index by itself.

## The cost

One more copy of a column that has one chunk and is not of numbers, times or strings. It was not measured.

## The test

`tests/shuffles/test_generated_tables.py` compares sliced, chunked and nested columns of the three libraries with plain Python rows.
