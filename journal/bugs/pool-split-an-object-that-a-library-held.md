# A pool split a module's object that a library held

## How it showed

A module gave its dict to a library at import, and the driver changed that dict. In a pool's process the library had the old contents.

Found by a review of the pool's code.

## The cause

The process bound the module's name to a copy of the driver's object.

## The fix

None: the bug is open. An attempt was undone. It (29cffb17) gave a global the driver's contents in place, unless its module or the script assigned to the name. A black-box test of it found that a library's own table was overwritten, when the name began as that table and a third module had bound it anew.

## The cost

None.

## The test

In `tests/known_issues`: `pool_splits_an_object_that_a_library_holds.py`.

In `tests/fixed_issues`, for what the attempt broke: `pool_overwrites_a_librarys_own_table.py`.
