# Timed tasks that leave threads pile up workers

## How it showed

150 tasks with a `timeout`, each of which left a thread that was not a daemon, left 150 processes on a node with two CPUs. Each had
about 4 MB of its own, and exited 20 s later. No task failed.

Found by an independent tester of the fixes.

## The cause

A timed task is never given a worker in which a thread is left, because its timeout would kill that thread. So each gets a new
worker. The surplus ones are retired, and each waits 20 s for its threads. Only the node's limit of 8,192 workers bounds their number.

## The fix

**This is open.** Three ways were weighed, and none was built. Sharing those workers, or halting them early, ends threads that may be
finishing a file. Starting no worker while many are retiring could wait for ever, since the node cannot tell a worker that waits for
its threads from one that stays for the tasks that it has submitted. A worker would have to say which it is.

Even then, a limit of 20 workers that each wait 20 s would allow one such task a second, so the 150 tasks would take over two
minutes. That was judged worse than the bug. Sharing would be harmless only for a timeout that is longer than the wait for threads.

## The cost

None.

## The test

`tests/known_issues/promise/timed_tasks_with_threads_pile_up_workers.py` shows it.
