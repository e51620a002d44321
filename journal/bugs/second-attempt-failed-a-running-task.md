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

With `num_returns="dynamic"` the exception arrives as the last item of an attempt that has succeeded. That attempt's
report now says so, and it waits in the same way.

## The cost

Such an error comes up to 15 s later while the first attempt is silent. A task that fits only on a suspect node may be
killed on small ones several times meanwhile. An attempt's report is one byte longer.

## The test

The four tests of short pauses in `tests/faults/test_second_attempts.py`.
