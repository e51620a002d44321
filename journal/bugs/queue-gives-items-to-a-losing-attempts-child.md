# `Queue` gives items to the child of an attempt that loses

## How it showed

A task had a child task read a queue, and its node was paused for 5 s. About half of the items vanished, with no error.

Found by an independent tester of the fixes.

## The cause

The queue knows a reader by its own task. The children of two attempts are different tasks, so it admits both. By
reading, so it does the actors that they create.

## The fix

The owner decides which attempt counts, so the queue now asks the owner. Each task and unnamed actor is sent, with its
arguments, the attempts that it descends from. Before a reader has its first item, the queue *claims* each of those attempts.
The owner refuses an attempt that has lost. Otherwise it abandons the attempt's rivals, and starts no other until that attempt
ends or is given up on. The queue still refuses a retry if an earlier attempt has taken items.

A call does not descend from an attempt whose rival has made it, and a named actor descends from nothing, because a retry must be able to
use a shared actor. The attempts that made the queue are not claimed, since their rivals have queues of their own.

Having a queue's pickle carry the attempt was tried first. It made results with a queue inside differ between runs.

## The cost

- A retry whose children read a queue fails with `DuplicateAttemptError` if an earlier attempt's children took items, even if
  they only have side effects. It used to go on without those items.
- A task that has taken an item is not run speculatively.
- A reader's first item takes one more round trip for each new ancestor, and waits while an owner is paused. After 15 s the
  item is given unclaimed, and only the queue's own refusal of a second taker protects it. In one run on a busy machine, 1,000
  tasks that each took one item needed 1.3 s instead of 0.3 s.
- A nested task's arguments grow by a piece of about 25 bytes for each ancestor that may be retried. Beyond 32 such ancestors,
  only the first 16 and the last 16 are kept.
- There are two new messages between owners.

## The test

`test_the_readers_that_two_attempts_have_started_do_not_share_the_items` in `tests/libraries/test_queue_readers.py`, and
`a_claimed_attempt_has_no_rival_until_it_is_given_up_on` in `owner/tasks/tests.rs`.
