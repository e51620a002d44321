# A `Queue.put` was taken for the repeat of another

## How it showed

A coroutine was cancelled while it put a dict that had changed meanwhile. The next put of that dict returned, and added nothing. And
if an unanswered put's call had been cancelled, the next put of an equal item raised `TaskCancelledError`.

Found by an independent tester of the fixes.

## The cause

[An unanswered put](repeated-put-added-its-item-twice.md) was filed under what its item held when the wait ended, and not under what
had been sent. Its error was passed on to the put that resumed it.

## The fix

The item's fingerprint is taken as it is sent. Since that is done for every put, it keeps no ref alive and runs no reducer that is
written in Python, which may have effects, except those of a few known packages. An item that needs another is never taken for a repeat,
so [its put may be refused](repeated-put-added-an-opaque-item-twice.md). If the earlier call has
failed, a new one is sent.

## The cost

Each put pickles and hashes its item once more.

## The test

`test_a_put_is_no_repeat_if_its_item_has_changed_since_an_unanswered_put_sent_it` and
`test_a_put_is_sent_again_if_the_unanswered_one_has_been_cancelled` in `tests/libraries/test_queue_readers.py`.
