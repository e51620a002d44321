# A silent reader's generator ran on for a call that it did not delay

## How it showed

A generator with backpressure ran to its end while its reader was paused, because another caller had a call in another concurrency group.

Found by a black-box test of the fix for actors with a silent caller.

## The cause

Every running call of another owner counted as waiting for the generator's event loop.

## The fix

Only the calls of the generator's own group count.

## The cost

None.

## The test

`tests/fixed_issues/silent_readers_generator_runs_away_for_a_call_in_another_group.py`.
