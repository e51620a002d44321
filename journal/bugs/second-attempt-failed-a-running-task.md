# A second attempt failed a task whose first attempt was running well

## How it showed

After a pause of 4 s a task ended with a final error, although its first attempt would have succeeded. The second
attempt had been killed on a smaller node, or could not start because its input had since been lost or its node was
draining. Or it was a generator's, and found a name taken by the first.

Found by an independent tester of the core.

## The cause

Only an exception of a plain function waited for the other attempt. Every other failure ended the task at once. A large
node that was suspect did not count as one on which the task could fit.

## The fix

A lack of memory, an unfit node and an attempt that cannot start now wait for an attempt in flight too, and so does the
exception of a generator that has not yielded. A suspect node counts as large enough.

**This is still open for `num_returns="dynamic"`.** Its exception arrives as the last item of an attempt that has
succeeded, and the owner cannot tell that from a value.

## The cost

Such an error comes up to 15 s later while the first attempt is silent. A task that fits only on a suspect node may be
killed on small ones several times meanwhile.

## The test

The four tests of short pauses in `tests/faults/test_second_attempts.py`.
`tests/known_issues/promise/short_pause_fails_a_dynamic_generator.py` shows what is open.
