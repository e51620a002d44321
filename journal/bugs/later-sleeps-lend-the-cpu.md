# A task that sleeps several times beside a future lends its CPU

## How it showed

Three tasks that each made a future and then slept five times ran at once on a node with one CPU.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A loop of sleeps is how a task polls, and [a task that polls must lend its CPU](computing-task-lent-its-cpu.md), or its child may
never start.

## The fix

This is open. Only a function's first sleep keeps the CPU. Watching for calls of `done` would not do, since a loop may as well
poll a flag that a callback or another thread sets. Keeping the CPU for more sleeps only moves the limit.

No rule can be right for every program. Take a task that sleeps until a flag is set, but at most a million times, and another
that sleeps a million times. They make the same calls until the first one's future is done, so a node must treat them alike.
Lending only to the task's own children would not do either, since the future may be that of a sibling that is queued behind it.

Removing the rule was considered. Then a loop that polls its child's future hangs for ever on a full node, which
`test_a_task_that_polls_a_future_releases_its_cpu` forbids. Lending costs less: the sleeper is using no CPU.

## The cost

None.

## The test

`tests/known_issues/promise/later_sleeps_lend_the_cpu.py`.
