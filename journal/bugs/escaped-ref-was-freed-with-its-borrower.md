# A ref that was pickled by hand was freed when its borrower crashed

## How it showed

A task raised an exception that held the ref of the driver's `put`, and the driver dropped its own ref. The idle worker was killed. The object was freed 30 s later, with both copies sound.

Found by a check of clients' records against the promises of the core.

## The cause

Only the process that pickled the ref kept the object, by an ordinary borrow. It told the driver only at an orderly exit.

## The fix

A worker tells the driver as soon as a borrowed ref escapes, and the driver keeps the object until the job ends.

## The cost

One message for each such object.

## The test

`tests/fixed_issues/drivers_put_is_freed_when_the_worker_that_raised_its_ref_dies.py`.
