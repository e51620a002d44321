# A task that barely fits alone fails beside a small one

## How it showed

A task of 640 MiB on a node with a limit of 700 MiB ran beside one of 68 MiB. It failed with `OutOfMemoryError`,
although it had retries and fits alone.

Found by an independent tester of the fixes.

## The cause

Tasks that together use under an eighth of the victim's memory do not count as its competitors.

## The fix

This is still open. A task that grows without bound is also killed just under the limit, and looks the same. If every
other task counted, its error would wait until all of them had ended, which can be never.

## The cost

None.

## The test

`tests/known_issues/promise/task_that_barely_fits_alone_fails.py`.
