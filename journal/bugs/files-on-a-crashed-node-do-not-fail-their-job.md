# Files on a crashed node do not fail their job

## How it showed

A submitted job's task wrote its result in the copy of the `working_dir`. The node was killed before the job ended, and the job succeeded. It fails if the node lives.

Found by a developer while [fixing the case without a fault](workers-leftovers-were-destroyed-in-silence.md), and shown by a tester.

## The cause

A node looks for written files only when the job ends, or when it leaves in good order.

## The fix

This is open. Three ways were weighed, and none was built.

| Option | Why not |
|---|---|
| Fail each job that had a copy on a node which does not answer | Nearly all of those wrote nothing there. A crash would cost them their success, where it may cost only time. |
| Search the copy after each task | A copy has up to 50,000 files, and a task may take microseconds. The date of its top folder shows only new files in that folder. |
| Watch the copy with inotify, and tell the history's replicas at once | It is the likeliest cure. But a scratch file of a task that the crash interrupted, and that was then retried, would fail a good job. So the news has to be tied to a task's result, and withdrawn when the file is removed. |

## The cost

None.

## The test

`tests/known_issues/loss/files_on_a_crashed_node_do_not_fail_their_job.py`.
