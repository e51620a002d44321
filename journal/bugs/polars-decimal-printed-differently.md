# A Polars 2.2 `Decimal` column printed differently in 1.31

## How it showed

A column that 2.2 wrote did not print as expected in 1.31. The column itself was not recorded.

Found by a test of values across releases.

## The cause

Probably none in Treadle. Given no type, 2.2 and 1.31 themselves build different columns from the same decimals. Nine series, slices and lists that 2.2 pickled had the same values and the same text in 1.31. The three with an inferred type differed only from those that 1.31 built for itself.

## The fix

None is needed.

## The cost

None.

## The test

None: it needs two releases of Polars, and was run by hand.
