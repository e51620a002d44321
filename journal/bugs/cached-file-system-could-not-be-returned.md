# A caching file system could not be returned

## How it showed

Dask could not write to a `simplecache::` URL, and raised `AttributeError`.

Found by an independent tester of the clients.

## The cause

That file system hides `__reduce_ex__`. Pickle then calls `__reduce__`, but the pickler for results did not.

## The fix

It now does.

## The cost

None.

## The test

`test_a_result_that_hides_reduce_ex_is_sent_as_pickle_sends_it` in `tests/serialization/test_serializers.py`.
