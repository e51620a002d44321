# An Arrow map lost `keys_sorted`

## How it showed

A table with such a map, which had list views inside, came back with another type.

Found by an independent tester of the clients.

## The cause

Such a column is pickled, and pyarrow's own pickle of the type leaves the flag out.

## The fix

Treadle pickles the type itself.

## The cost

None.

## The test

`test_returns_whose_schemas_nearly_agree_are_told_apart`, with "arrow maps with sorted keys".
