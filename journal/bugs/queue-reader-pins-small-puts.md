# A queue's reader pins small puts without a limit

## How it showed

A producer sent refs of 20 KB puts through a queue to a long-lived task, and grew by 516 MiB beside a store of 64 MiB.

Found by a black-box test of the fixes to the queue.

## The cause

Small values stay in their owner. A log that pinned 190 MiB of them measured under 1 MiB, and no node looked short of room.

## The fix

**Still open.** Counting them and cutting the log would lose items that a retry gets today. Their owner would have to spill them instead.

## The cost

None yet.

## The test

`tests/known_issues/promise/queue_reader_pins_small_puts_without_limit.py`.
