# Bound a process's unfinished tasks at 768 MiB

## The problem

A loop can submit tasks faster than any cluster runs them. Ray's driver then grows until memory runs out. Treadle
promises that overload is refused, that a refused task never runs, and that no notification is dropped. It must also
hold a million small pending tasks without refusing any.

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| No bound, as in Ray | The driver runs out of memory, and the whole job is lost. |
| Bound the number of tasks | One task's arguments can be thousands of times as large as another's, so a count does not bound memory. |
| Refuse at once when full | An ordinary loop that is only a little faster than the cluster would need code to retry. |
| Block for as long as it takes | A program would deadlock if its backlog waited for something that it had yet to submit. |
| **Bound the bytes, block for up to 10 s, and then raise an error** | Chosen. |

## The choice

Each owner counts the bytes of its unfinished tasks and of their input lists. At 768 MiB, `.remote()` blocks until there
is room. After 10 s it raises `BackpressureError`. The refusal comes before the task has an id or a record, so a refused
task cannot run. A process with no unfinished task may always submit one, however large.

The figure of 768 MiB was chosen to leave room for well over a million small tasks, and no other value was measured. In
one run of the refusal storm, 1,438,042 tasks were accepted in 661 MiB. The driver then blocked for 10 s and was
refused, and it peaked at 899 MiB while the tasks ran.

Arguments over 100 KiB are stored as objects, and are counted separately. They may reach 768 MiB or the size of all the
cluster's stores together, whichever is larger.

The backlog may be over its bound by one [grant of room](submission-queue.md), which is 1,024 tasks or 1 MiB. A driver
that is being refused cannot submit the call that would unblock its backlog. It can still cancel, kill, get and wait.

## Wrong guesses

At first, large arguments were not counted at all, because they are in stores and not in the owner. A flood of them
would have filled a disk. They have been counted since 9a7e8fa.

## Measuring it again

```sh
python bench/storms/overload.py refuse
python bench/footprint.py pending
```
