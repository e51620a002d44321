# A short column of the grid took a whole stripe

## How it showed

It had not: 100 and 400 are squares. Of 1,000 nodes, eight would take 3.8 times their share of a stage. Of 401, one would take 19 times its share.

Found by reading the code for [the stormy night](../stormy-night.md).

## The cause

A result was cut evenly along a row, which has one node of each column. The last column may have a single node, which is then in every row.

## The fix

Each stripe is in proportion to the places in its column.

## The cost

None is known. The nodes of a short column still have more links than the others.

## The test

`the_nodes_of_a_short_column_take_no_more_than_the_others`.
