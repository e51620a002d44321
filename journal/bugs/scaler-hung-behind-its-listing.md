# The scaler hung, in silence, for as long as its listing did

## How it showed

`treadle scale` did nothing and said nothing while `squeue` or `kubectl get` hung, even once the server was back.

Found by reading.

## The cause

The scaler waited for that command with no limit.

## The fix

The rule: a listing that takes over a minute is killed, and counts as failed. The scaler then warns, and tries again a second later.
It does not go on with an older listing, since it would stop or forget machines by what is no longer true.

## The cost

A back end that always needs over a minute cannot be used.

## The test

`a_listing_that_hangs_is_given_up_on` in `cli/scale/back_ends.rs`.
