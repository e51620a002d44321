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

## The cost

None.

## The test

`tests/known_issues/promise/later_sleeps_lend_the_cpu.py`.
