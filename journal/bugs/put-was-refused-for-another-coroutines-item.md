# A `Queue.put` was refused because of another coroutine's item

## How it showed

Four coroutines repeated puts of items that could not be compared. Three got `AmbiguousPutError` on their repeats, and took their items
for added, although those had never been sent. And under Python 3.11's `wait_for`, a plain item was still added twice if another coroutine
had put something before the repeat.

Found by an independent tester of the fixes.

## The cause

Since [the fix before](repeated-put-added-an-opaque-item-twice.md), a put with no fingerprint waited for any unanswered one of its thread.
And a put's caller was taken to be the task that ran it, which `wait_for` had made for that one try.

## The fix

While its event loop runs, only the task that made such a put can repeat it. `put_async` notes its caller when it is called, and not
when it starts to run.

Another tester broke that in two ways, which were then repaired. Threads that hand their puts to one loop are now different callers,
and an actor of the class `Queue` has `put_async` again.

A put that a coroutine calls and hands to another task is that coroutine's own, so an equal item that follows it is no repeat. Ignoring
the puts that were called before the timeout was built and undone, since it swallowed the last of "on", "off" and "on".

**This stays open** if each try is also called in a new task. Nothing links that task to the coroutine that waits for it, so its repeat
looks exactly like another coroutine's first put. Refusing whichever comes next is what was tried, and it lost items, which is worse.
Taking every later put of an equal item for a repeat would swallow a state that a program sends again on purpose.

## The cost

None.

## The test

`test_coroutines_that_repeat_their_own_puts_add_each_item_once`, and the tests after it, in `tests/libraries/test_queue_readers.py`.
All of this has given way to [staging](../queue-ledgers.md), which `tests/libraries/test_queue_writers.py` tests.
