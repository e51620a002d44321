# Files on a crashed node do not fail their job

## How it showed

A submitted job's task wrote its result in the copy of the `working_dir`. The node was killed before the job ended, and the job succeeded. It fails if the node lives.

Found by a developer while [fixing the case without a fault](workers-leftovers-were-destroyed-in-silence.md), and shown by a tester.

## The cause

A node looks for written files only when the job ends, or when it leaves in good order.

## The fix

A node searches each job's copy twice a second, or as often as 1% of a core allows. When two searches find the same written file unchanged, it tells the history's replicas, and it takes that back
when no such file is left. A job fails if such a node does not answer at its end. Nothing asks who wrote the file: a scratch file that lies there at a crash fails the job, as one that a killed worker leaves always did.

**Still open** is a job whose only such files are written in a node's last second, or are rewritten all the time. Its output names the lost node. Closing that needs the news to leave before each result, and these ways were weighed.

| Option | Why not |
|---|---|
| Fail each job that had a copy on a node which does not answer | Nearly all of those wrote nothing there. A crash would cost them their success, where it may cost only time. |
| Search the copy after each task | A copy has up to 50,000 files, and a task may take microseconds. The date of its top folder shows only new files in that folder. |
| Watch the copy with inotify, and tell the history's replicas at once | It is the likeliest cure. But a scratch file of a task that the crash interrupted, and that was then retried, would fail a good job. So the news has to be tied to a task's result, and withdrawn when the file is removed. |
| Tie inotify's news to results in the node's loop | inotify does not say who wrote, so a file counts only once every task that ran beside its making has ended, which one long task or actor puts off. A new subfolder needs a watch before the next result passes, and the loop must never wait for a disk. |
| Have each worker watch, or compare its counts of written blocks | A user has 128 inotify instances by default, and neither tells a task's file from its neighbour's scratch file. |
| Use the filter of named runs, which does know who wrote | It makes each `open` of every submitted job several times dearer, and stops `sudo`. |

## The cost

One listing twice a second for each job that has workers on a node, off the node's loop, and three messages when the news changes. No task waits for any of it.

## The test

`test_a_job_fails_if_a_crashed_node_had_a_file_that_its_task_had_left`, `test_a_job_is_told_of_a_node_that_could_not_say_what_its_tasks_had_written`, and for the open case `tests/known_issues/loss/files_on_a_crashed_node_do_not_fail_their_job.py`.
