# A node that was paused during a build held up its machine

## How it showed

A node was paused while it built a job's `pip` environment. The task was started again on another node of that machine,
and had neither a result nor an error for up to ten minutes.

Found by an independent tester of the clients.

## The cause

The paused worker kept the lock that lets only one process create a folder of the machine's cache.

## The fix

A waiter that finds the lock's holder stopped goes on to another lock, and builds too. The first to finish wins.

## The cost

An environment may be built twice. A holder that is frozen by its cgroup, or that is in another namespace of pids, is
still waited for until the `setup_timeout_seconds`.

## The test

`test_a_folder_is_created_although_its_first_creator_is_paused_and_both_then_use_it` in `tests/api/test_runtime_env.py`.
