# Files on a crashed node do not fail their job

## How it showed

A submitted job's task wrote its result in the copy of the `working_dir`. The node was killed before the job ended, and the job succeeded. It fails if the node lives.

Found by a developer while [fixing the case without a fault](workers-leftovers-were-destroyed-in-silence.md), and shown by a tester.

## The cause

A node looks for written files only when the job ends, or when it leaves in good order.

## The fix

A node watches a submitted job's copies with inotify. Before it passes on a worker's result, it reads that queue. If anything has changed, it searches the copies, off its loop,
and tells the command's node whether they hold a written file. If the search takes over 4 s, it says that it cannot tell. The last word of a node that is lost stands.

Nothing says which task wrote a file. So a running task's scratch file fails the job if another task ends on that node, and the node is lost before the file is removed.
What a thread or a process writes after the node's last result is missed if the node is lost.

| Option | Why not |
|---|---|
| Fail each job that had a copy on a node which does not answer | Nearly all of those wrote nothing there. A crash would cost them their success, where it may cost only time. |
| Search the copy after each task | A copy has up to 50,000 files, and a task may take microseconds. The date of its top folder shows only new files in that folder. |
| Search twice a second, and tell the history's replicas | It was built, and missed what was written in a node's last second. |

## The cost

One system call for each batch of a submitted job's results, and a search if a copy has changed. A result waits for one round trip, or at most 3 s, when the first written file
appears or the last goes. Each such job takes one inotify instance on a node, and a watch for each folder. Without those, every batch needs a search.
A job's end waits for a node that has had its workers until that node is given up on.

## The test

`tests/faults/test_receipts_for_files.py`.
