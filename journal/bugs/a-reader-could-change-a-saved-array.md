# A reader could change a saved array

## How it showed

`np.add.at` on an array from `get` destroyed a small `put` for good, and crashed the process for a large result.

Found by the independent review of a92818d.

## The cause

NumPy does not check the read-only flag there. The array lay in the owner's only copy of the value, or in a mapping that
could not be written.

## The fix

Every decoded array, table or frame gets memory of its own (`memory::private_view`). A value under 1 MiB is copied. A
larger one is mapped again from its memory file, copy-on-write, so it is still read in place.

## The cost

Values under 1 MiB are copied once more, unless they came through the arena, from which they were always copied. A large
value is mapped twice, and takes a descriptor until it is decoded. One that is in no memory file is copied. That at first
doubled the memory that a remote driver needed for a large read, so it now receives large values into memory files.

## The test

`test_a_write_that_ignores_the_read_only_flag_changes_only_that_readers_array` in
`tests/serialization/test_exact_tables.py`, and `test_a_remote_driver_holds_a_large_array_only_once` in
`tests/faults/test_slow_driver_link.py`.
