# A failed task was never printed

## How it showed

A script submitted a task, waited for it with `wait`, and ended. The task had raised. Nothing was printed, and the status was 0.

Found by an independent review of the first release.

## The cause

An unread error was printed when its last ref was dropped, and a ref in a global never is. The same silence had four more causes.
A worker that held such a ref was killed with its job. Only exceptions, crashes and a lack of memory were tracked, so a timeout, a lost
node, an actor's crash and a constructor's exception were not. And the errors beyond the first 10,000 were not tracked at all.

## The fix

A failure that nobody has read is printed when its last ref is dropped or the job ends, whichever is first, unless the program asked
for it with `cancel`, `kill` or `exit_actor`. A worker tells the driver whether it has any, and `shutdown` asks those that do. A tick
looks at 10,000 errors, and the next goes on from there.

An error still counts as read once another process has been told of it. Having borrowers print it too was weighed and not built: each
that only waited would print an error that another had handled.

## The cost

A program that keeps failed refs on purpose prints the first three at its end. A worker sends at most two more messages in a tick while
it has failures. `shutdown` takes one more round trip if any worker has.

## The test

`tests/observability/test_unread_errors.py`. It used to demand that an error which was still held was not printed at `shutdown`.
