# A job succeeded although a flush could not save its dropped actor's file

## How it showed

A writer with no hook was dropped in an endless call. Its gzip file had no ending, or the call held the GIL and its plain file was empty. The job succeeded.

Found by a black-box test of the actors.

## The cause

A flush beside a running call needs the GIL, and closes nothing. Nobody was told when that was not enough.

## The fix

[A later design](../debts.md) has replaced this fix.

The worker reports a failed ending, and names the file. It does so if a writer of a known format is still open on a file on disk. It also does if the flush has not ended after 10 s while `/proc` shows a file that is open for writing, which it can see without the GIL.

To close the writers was rejected. A file that the call has half written would get a valid ending, and the call's next write would raise and run its handlers.

Other libraries' writers remain a known issue. Their only common mark is a `close` and a `__del__`, which connections and temporary files have too, so that rule would fail correct jobs.

An actor on a silent node remains one too. The driver would have to know before each result whether a buffer is dirty. Three ways were weighed, and none was built:

- To report any file that is open for writing would fail a correct job whose lost actor had only a log or a database.
- To look at the buffers needs the file objects, which only a walk of the heap or a replaced `open` can find.
- To flush after each call needs those too, and costs a system call for each.

## The cost

A job now fails if such a call holds the GIL for 10 s beside a file that happens to have nothing buffered, such as a log. `kill` avoids that. The job's end waits up to 15 s for the flush, not 5 s.

## The test

`tests/fixed_issues/busy_dropped_actor_does_not_finish_its_files.py`, and the tests of endings and of the GIL in `tests/objects/test_dropped_actors.py`.
