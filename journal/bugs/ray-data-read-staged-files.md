# Ray Data read the files that a killed write had staged

## How it showed

A driver that is killed while it writes `sales/day=1` leaves a hidden folder there, so the day looks empty. With such a
folder beside the rerun's files, `read_parquet("sales")` gave 200 rows for 100, with no error. So did `read_json`.

Found by a tester who read Data's listing.

## The cause

Data skips a name that begins with a dot only at the top of the folder that it reads.

## The fix

Both of its listings now skip staging folders at any depth.

## The cost

None was measured. Data on Ray itself still reads such a folder, so delete it.

## The test

`test_what_a_killed_write_had_staged_is_not_read` in `check/ray_libraries/test_data.py`.
