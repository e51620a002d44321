# A long list of refs pins whole records

> [inheritance.md](inheritance.md) and [shuffle-of-puts.md](shuffle-of-puts.md) later changed the same job again.

## The problem

The driver is the [main job](main-job.md)'s only serial part. In the shuffle of puts, every reducer is given a list of
2,000 refs. Reference counts are run-length encoded, and each of those refs split a run in its record's counts. That
happened four times for each ref, since the list is held first for the task and then for the worker.

## The options

Only one design was built (6e8065b). These are the driver's CPU seconds for 2,000 x 2,000 pieces of 16 bytes on 8
workers. The old and the new code ran in turn, on a shared machine of 32 cores with a load of 20 to 140.

| | Before | After |
|---|---|---|
| The plain form | 0.79-0.89 | 0.64-0.73 |
| The same lists, `zip` and calls, with integers and no runtime | 0.41 | |
| Dropping its 4 million refs | 0.24 | 0.24 |
| `--form puts` | 3.0-4.3 | 1.6-2.3 |

The plain form is now mostly Python walking a list of refs that lie 64 KB apart. What we removed there was a copy and a
hash of each reducer's inputs. Building each list of refs at its full size in one step made no difference, and was
dropped.

## The choice

A list of refs with 16 or more spans pins its whole records, as a task's inputs do. The cost is the same as for inputs:
no piece of those records is freed until the task ends.

These are medians (ranges) of three runs in turn on 32 idle cores, of 3b1a629 and 9ed540a. The later commit also has
[the shared-memory arena](shared-memory-arena.md).

| Seconds, with pieces of 16 bytes | Before | After | Driver's CPU: before | after |
|---|---|---|---|---|
| The plain form | 0.79 (0.71-0.83) | 0.66 (0.66-0.73) | 0.87 (0.78-0.92) | 0.79 (0.77-0.84) |
| `--form puts` | 3.66 (3.65-3.85) | 2.13 (2.07-2.24) | 3.38 (3.37-3.53) | 1.58 (1.49-1.63) |

Two smaller changes to reference counting were made at the same time.

- The refs inside a result are registered 2,048 at a time. With a million refs in one value
  (`flood.py --waiters 1 --nodes 4`, one run each), the slowest small `get` went from 379 ms to 163 ms.
- A record's counts were a sorted vector of runs, and each drop in random order moved half of that vector. Beyond one
  run they are now a tree (76f26fc). For 200,000 results of one task, a drop went from 383 microseconds of CPU time to
  0.8.

## Wrong guesses

We guessed that a faster driver would speed up the job. On an idle machine the driver's CPU time fell from 3.7 s to
2.2 s, and the job went from 4.0 s to 4.9 s. A reducer did not know that its inputs were saved, so it gave up its slot
while it asked their owners, and the node started another worker. About 900 workers were started, and the faster the
driver, the sooner. Two changes followed.

| The reducers of `--form puts`, on 32 CPUs | Seconds | Workers | The job's CPU in workers |
|---|---|---|---|
| With the faster driver alone | 4.7 | 1,005 | 66 s |
| A small put's id says that it is saved (ec1af5a) | 1.38-1.43 | 32 | 22-23 s |
| A task that has dropped every ref is not asked to register its references (e23acc4) | 1.18-1.28 | 32 | 16 s |

The second change broke a cycle. Registering one task's references made its worker register the next task's 2,000 too,
and that task then had to be asked in the same way. Readers still ask about large puts and tasks' results that arrive
inside a result, and still give up their slots meanwhile.

## Measuring it again

```sh
python bench/main_job.py puts
python bench/footprint.py scattered
```
