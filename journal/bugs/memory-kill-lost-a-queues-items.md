# A reader that was killed for lack of memory went on without its items

## How it showed

A task was killed beside another, and then returned 7 of 45 items with no error.

Found by an independent tester of the fixes.

## The cause

Its node ran it again under the same attempt id, so the queue took the second run for the first.

## The fix

The queue knows a run by its attempt and its process.

## The cost

Such a reader fails with `DuplicateAttemptError`, as after a crash.

## The test

`test_a_reader_that_was_killed_for_memory_does_not_go_on_without_its_items`.
