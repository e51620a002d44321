# Daft's pattern missed the shipped files after a write

## How it showed

A remote driver with a `working_dir` could not read `./*.csv` once it had written to `out`.

Found by an independent test of the fixes to the writers and libraries.

## The cause

A pattern was taken to mean the driver's folder if any output lay below its fixed start.

## The fix

It must start within an output, or match a file that a write has added or removed.

## The cost

The driver remembers the path of each such file.

## The test

`tests/fixed_issues/promise/daft_pattern_misses_shipped_files_after_a_write.py`.
