# Output was open to more users than a direct write

## How it showed

A job with the umask 077 wrote files that anyone could read. An overwritten file lost its group. Another user read the staged copy of a private file.

Found by a black-box test of the writers.

## The cause

Files were made under the node's umask in a folder that anyone could enter, and only the mode of a replaced file was copied. Nothing was synced before the rename.

## The fix

A commit runs under the caller's umask, in a private folder beside the target, so it inherits the same group and access list. It copies a replaced file's group, mode and extended attributes, or else the caller writes in place. It syncs the file before naming it.

## The cost

One `fsync` for each file. If the nodes run as another user, the driver writes the files.

## The test

`test_output_is_open_to_those_who_could_read_a_direct_write` and `test_a_file_is_synced_and_private_before_it_replaces_another` in `tests/libraries/test_writers_against_dask.py`.
