# Modin's append replaced its files

## How it showed

Two calls of `to_json_glob(mode="a")` with 300 rows each left 300 rows. Two of
`to_parquet(existing_data_behavior="delete_matching")` left 600, `"error"` raised nothing, and a `metadata_collector` stayed
empty. 0.1.0 was right in each case.

Found by a tester, who read the code.

## The cause

A task calls pandas on an empty scratch folder, and each file that it finds there replaces its target. So no option saw what the
output already had, and the caller's objects were copies.

## The fix

The caller writes the files if one of those options is given. Staging an append would have cured only the first case.

## The cost

Such writes are as slow as in 0.1.0. The options are known by name, so a new one of this kind must be added to the list.

## The test

`test_modins_partitions_are_written_by_tasks_and_its_single_file_by_the_caller`, and with Modin itself
`test_modin_writes_empty_partitions_and_series` in `check/libraries`.
