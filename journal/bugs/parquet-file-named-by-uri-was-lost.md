# A dropped actor's Parquet file was lost in silence if a URI named it

## How it showed

The job's end cut short an actor whose `ParquetWriter` had been given a `file://` URI. The file had no footer, and the job succeeded.

Found by a black-box test of the actors.

## The cause

The URI was taken for a path, at which there was no file.

## The fix

It is turned into its path. The stream that PyArrow has opened has no `fileno`, so that could not be used.

## The cost

None.

## The test

`test_a_file_that_is_left_without_its_ending_fails_the_job`, in `tests/objects/test_dropped_actors.py`.
