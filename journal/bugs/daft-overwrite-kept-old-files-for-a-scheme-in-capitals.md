# Daft's overwrite kept old files under `S3://`

## How it showed

An overwrite left the old rows beside the new, as Daft's own engine does.

Found by a black-box test of the writers.

## The cause

Only `s3://` was staged. Any other spelling was left to Daft.

## The fix

The scheme's case is ignored.

## The cost

None.

## The test

`test_daft_overwrites_a_bucket_whose_scheme_is_in_capitals` in `check/libraries/test_writers_under_faults.py`.
