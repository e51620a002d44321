# joblib gave a new call an old copy of a large array

## How it showed

A script updated an array while it read one `Parallel` as a generator. A second `Parallel` saw the array as it had been.

Found by an independent tester of the clients.

## The cause

All the calls under one `parallel_config` share a backend, which forgot the arrays that it had stored only when a call
ended.

## The fix

It also forgets them when a call starts.

## The cost

A call that is still open stores its arrays again after another has started.

## The test

`test_a_call_sees_a_large_array_as_it_is_although_an_earlier_call_is_still_open` in
`tests/libraries/test_joblib_backend.py`.
