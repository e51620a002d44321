# A new `Executor` worked in the folder in which its job had begun

## How it showed

A script changed its folder and made a second executor, whose calls read and overwrote the first folder's files.

Found by an independent tester of the clients.

## The cause

[The fix for `Pool`](pool-kept-the-first-folder.md) had left out `Executor`, and so joblib too.

## The fix

Each call carries what had changed by the time of its executor's first call. The worker applies that for the call, and then undoes it, since
it goes on to run other tasks.

## The cost

Each call has one more small argument. On a machine that lacks the new folder, the call works in `/`.

## The test

`test_a_new_executors_calls_have_the_present_folder_and_variables_and_other_tasks_do_not` in `tests/libraries/test_executor.py`.
