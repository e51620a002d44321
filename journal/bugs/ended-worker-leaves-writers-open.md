# A worker that ended left libraries' writers unfinished

## How it showed

After an orderly exit, a `ParquetWriter` that a module kept had no footer, a zip file with an open member was invalid,
and a file of C's `stdio` was empty. An async actor that had started an asyncio task finished nothing that it held, and
that task's `finally` block never ran.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The worker finished only Python's own kinds of file, in any order. An asyncio task kept its actor's instance alive.

## The fix

An async actor's tasks are cancelled and awaited, as by `asyncio.run`. The finalizer of each object that has `close` or
`flush` is run, a writer is closed before the file that it writes to, and C's streams are flushed. The finalizers of
other living objects are not run, because they may free what a daemon thread is using, and a crash would come before the
handover.

## The cost

An exit takes a few more milliseconds, or 3 s more if an asyncio task ignores its cancellation.

## The test

`test_a_worker_that_ends_finishes_the_writes_of_libraries_and_of_c_code` and
`test_an_async_actor_that_ends_lets_its_own_asyncio_tasks_clean_up`.
