# The backend for joblib ignored `max_nbytes`

## How it showed

With `max_nbytes=None` or `mmap_mode="c"`, a call that sorted its large array failed, because the array was read-only.

Found by a black-box test of the backend for joblib.

## The cause

The backend took those keywords for tuning, and shared every array from 1 MiB.

## The fix

An array is copied whenever joblib would give the call a private one. With `mmap_mode="c"` it is stored once and copied in the worker.
A first fix stored it for each batch, which a black-box test showed to fill the store.

## The cost

An array of exactly 1 MiB is now copied, as in joblib.

## The test

`test_a_call_can_change_an_array_that_joblib_would_have_copied` and `test_an_array_that_is_copied_on_write_is_stored_once`.
