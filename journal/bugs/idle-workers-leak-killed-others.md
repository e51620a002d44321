# An idle worker's memory got everything else killed

## How it showed

A task left behind a pending child and a thread that leaked. The node killed an unrelated actor of a few MiB, and would
have killed every later task of any job, while the idle worker went on growing.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A worker that others need stays after it has been retired. Its memory counted against the node's limit, but only a worker
with a task or an actor could be a victim. The same was true of a worker that was installing packages.

## The fix

Such a worker is judged like an actor: it goes if it is the cause. It first hands over what is saved.

## The cost

Its unfinished children and its actors end with it.

## The test

`test_an_idle_worker_that_must_stay_answers_for_its_own_memory` in `tests/scheduling/test_out_of_memory.py`.
