# A pool replaced a module's table of hashes with the driver's

## How it showed

A set of `hash(word)` that a function or a loop filled at import found no word.

Found by a black-box test that compared programs with the standard pool.

## The cause

Only plain assignments at the top level were known to hold hashes.

## The fix

None: the bug is open. An attempt was undone. It (d4f19bd9) followed hashes through the statements of an import, and left such a table the process's own if only integers of over 32 bits differed. A black-box test of it found that a changed time in milliseconds was then dropped. An integer does not say whether it is a hash, and a running process cannot take another's seed.

## The cost

None.

## The test

In `tests/known_issues`: `pool_gives_a_module_hashes_that_the_driver_stored_later.py`, `pool_gives_a_module_hashes_from_after_its_import.py`.

In `tests/fixed_issues`, for what the attempt broke: `pool_drops_a_change_to_a_large_number_beside_a_hash.py`.
