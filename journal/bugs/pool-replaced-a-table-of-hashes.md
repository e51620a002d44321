# A pool replaced a module's table of hashes with the driver's

## How it showed

A set of `hash(word)` that a function or a loop filled at import found no word.

Found by a black-box test that compared programs with the standard pool.

## The cause

Only plain assignments at the top level were known to hold hashes.

## The fix

Hashes and addresses are followed through every statement that the import runs. Such a table stays the process's own if only integers of over 32 bits differ, so a count in it still comes from the driver.

This is inferred from the source. A table that is filled after the import is still the driver's: an integer does not say what it is the hash of, and a running process cannot take another's seed.

## The cost

None.

## The test

`tests/libraries/test_generated_pools.py`: `test_a_table_that_an_import_fills_by_hash_finds_its_keys`.
