# Submitting a task does not take the owner's lock

> [small-task-cost.md](small-task-cost.md) later had the permit extended before it runs out.

## The problem

One driver made 97,000 tasks a second in `bench/micro.py`, although it had once made 171,000. Our target was 30 times
Ray's rate. We took this to be 22 times, from a run of Ray on another machine. By
[the later run of Ray](runs/everyday-operations.md) it is 21 times. Sixteen owners together were also at the edge of
their target.

A fifth of the profile was the kernel, waking threads. The thread that submits tasks and the thread that receives their
results both need the owner's lock, and they handed it over 9,000 to 16,000 times in 200,000 tasks. The cost of a
wake-up depends on the machine's other work, which is why the rate wandered.

## The options

Only one design was built (6e8065b). These are release builds on a shared machine of 32 cores with a load of 20 to 140,
with the two sides run in turn. Trust the CPU seconds more than the rates.

| 200,000 tasks, five runs | Tasks a second | Driver's CPU | Sleeps |
|---|---|---|---|
| Before | 135,000-178,000 | 1.18-1.46 s | 8,700-13,700 |
| After | 272,000-363,000 | 0.58-0.71 s | 720-900 |
| Before, with the node and its worker on the same one core | 144,000-151,000 | 0.60-0.64 s | |
| After, on one core | 140,000-161,000 | 0.47-0.53 s | |

## The choice

A submission goes into a queue, which is emptied by whichever thread next takes the owner's lock. A submission needs an
id and [room in the backlog](backpressure.md) at once, so the owner grants both in advance, for 1,024 tasks or 1 MiB at
a time. The same commit made a lookup try the last record that was found, and the one after it, before hashing.

The last two rows show where the gain comes from. A driver with one core never had the hand-overs, and saves only a
fifth.

There are three costs. The backlog may be one grant over its bound. A task in the middle of a burst may wait a
millisecond to be sent. And a `get` of a ready object is a fifth slower, because it checks the queue first.
[runs/everyday-operations.md](runs/everyday-operations.md) has the rates on an idle machine.

## Wrong guesses

We had earlier called the profile flat. One driver's rate was then its own CPU time, about 5.5 microseconds for each
task. The largest items were cache misses in the table of records (10 to 14%) and `malloc` (about 12%). We tried a hash
that keeps consecutive records side by side. Eight runs of each on a busy machine showed no difference, so it was
dropped with no commit.

## Measuring it again

```sh
python bench/micro.py tasks_from_one_driver
```
