# A worker imported another module than its driver

## How it showed

A script appended `legacy` to `sys.path`. With a `working_dir`, its tasks imported `legacy/rates.py` where the driver
imported `rates.py`.

Found by the independent review of a92818d.

## The cause

Workers put the copies of all subfolders before the copy of the folder itself, and before the standard library.

## The fix

The copies keep the driver's order, and those that the driver searches after the standard library stay after it.

## The cost

None.

## The test

`test_a_worker_searches_shipped_folders_in_its_drivers_order` in `tests/api/test_fresh_code.py`.
