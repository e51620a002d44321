# joblib kept every large input alive

## How it showed

At the end of a stream of 200 arrays, the driver still held all of them.

Found by the independent review of a92818d.

## The cause

The table of shared arrays held each array until the whole `Parallel` call had ended.

## The fix

The table refers to the arrays weakly, and drops an entry when its array is freed.

## The cost

None.

## The test

`tests/libraries/test_joblib_backend.py`: `test_the_arrays_of_a_stream_are_freed_while_it_goes_on`.
