# A result whose rerun cannot be counted on has one more copy

## The problem

At 6351fa91 the known issues had five lines on results that are lost although their own tasks are deterministic and have retries.
[We had called them allowed](two-sound-copies.md#the-losses-that-stay), and a review had disagreed. The promises that we were given say two things about them:

> What "cannot be recomputed" covers: a `put`; an actor's result; the result of a task that is nondeterministic or has no retries; and one whose input is lost and cannot be recomputed.
> It does not cover a result that needs an ended actor, holds a set of alike instances, or had its lineage cut. Those get a further copy instead.

The review was right, because most of those results got no further copy. The rule was "two copies, even with `copies=1`", which adds nothing at the default.
Only a cut, or the end of the owner's own actor, gave a third. So the loss of two machines, which any other deterministic result outlasts, lost these.

## The options

Only the chosen ones were built. 6351fa91 has the old rules.

| Question | Option | Verdict |
|---|---|---|
| Which results get the copy? | Every stored result | It needs no rule, but adds half to the bytes that every shuffle sends and stores. |
| | **Those whose task's prospect is not good** | The owner already kept that one value for each task, and passed it on to the tasks that read its result. |
| When? | Before the result is saved | Each such task would wait for a third machine, and would fail or stall on disks that fit what it asked for. |
| | **At the owner's next tick, as a repair** | A result that is dropped at once costs nothing, and one message asks for many. A worker asks before any heir gets the result. |
| What about a later task that reads such a result? | It keeps the input alive | A pipeline whose first stage reports its progress to an actor would keep that whole stage. |
| | **It shares the prospect, and gets a copy itself** | Inputs are freed as before. A reader with `copies=1` still keeps its input. |
| What backs a worker's large argument? | The driver's memory, whatever the size | One copy is verified and copied in one poll, so gigabytes would make the driver suspect. A remote driver's link may be slow. |
| | A third copy, and never the driver | It deletes the fetch, but an argument of 200 KB would be lost with three machines, where one of 50 KB is not. |
| | **The driver up to 64 MiB, or 1 MiB if it is remote, and otherwise a third copy** | The sizes are judgements. They decide only which of the two protects an argument. An owner's own arguments beyond its budget get the copy too. |

## How each line ends

`tests/faults/test_further_copies.py` has each case on real processes. It waits for the copies, kills two nodes at the same moment, and reads the result.

| Line | End |
|---|---|
| A worker's large argument | It is an object that the heir inherits and the lineage keeps. If the driver has fetched it, the result is computed again after the loss of every node, and otherwise after the loss of any two. |
| A cut task | A further copy, before the cut. A result that only unfinished tasks still needed had been left out, and now gets it too. |
| An ended actor, or a tied subtask | A further copy. |
| A ref that the task made, alike sets, deep sets | A further copy. |
| A reducer of nondeterministic maps | The promises excuse it: its "input is lost and cannot be recomputed", being "the result of a task that is nondeterministic". It has two copies, and their loss is a final error. |

## What no system could do

**Survive the loss of all the copies.** A value can be had again only from a copy of it, or from what made it.

- An ended actor's state, and the disk of a lost node that a subtask was tied to, are gone. To keep every actor alive instead would break each program that counts on an actor's end to free a GPU.
- Lineage and arguments grow with the work done, and memory and disks do not. A job that runs for long enough must drop some, or be refused.
- A rerun makes another ref, and orders alike instances by their addresses. Its bytes differ, and promise 1 forbids other bytes. No known method orders every graph of alike objects in polynomial time.

So for any number of copies, that many faults lose such a result. What can be chosen is the number, and the promises choose one more.
With `copies=1` that is two. A third would triple the room of a program that has asked to save it.

**Know that a map is nondeterministic.** That shows only when it runs twice, and then only perhaps. A system would have to keep every input of every
result for as long as that result lives, which is the unbounded growth above. Where the program says so, with `max_retries=0` or by using an actor, the lineage does keep the input.

**Make a copy with no room, or no third machine.** Exhausted disks are among the promises' exceptions. The copy is made once there is room. Meanwhile we let
new objects have the room, since the other choice fails programs that fit in what they asked for: `generator_that_calls_an_actor_runs_out_of_disk.py` is one.

## What it costs

A task whose rerun can be counted on pays one comparison. The others store and send half as much again, after they are ready.
These are three runs each on three nodes, in the `quick` build, on 32 cores with a load of about 100.

| Results that hold a ref which their task made | From ready to the third copy |
|---|---|
| One of 300 KiB | 0.03 to 0.15 s |
| One of 100 MiB | 0.30 to 0.46 s |
| 1,000 of 100 KiB | 0.15 to 0.23 s |

Ray Data and Dask pay nothing. On four nodes, a map, a Parquet write and read, a sort, a shuffle, a repartition by key, a stage of actors and
a Dask array each pushed the same megabytes at 1aa9a59e as at 6351fa91.

Nearly full disks cost time. Four nodes with 160 MiB each took 128 results of 2 MiB, whose two copies fill four fifths of them. Nothing failed, but the third
copies give way only after 10 s of need, and are sent again and refused. These are single runs at 1aa9a59e, on a crowded machine.

| The first 72 | The last 56 | Their time | Pushed in all |
|---|---|---|---|
| Plain results | Plain results | 0.8 s | 256 MiB |
| With third copies | The same | 22.8 s | 1,464 MiB |
| With third copies | Results with no retries | 12.3 s | 900 MiB |
| With third copies | Puts | 23.7 s | 1,098 MiB |
| Puts, while every node runs a restarted actor | The same | 17.2 s | 3,250 MiB |

## Wrong guesses

We took it for enough to ask one holder once. If that holder is lost before it has made the copy, the other repairs the result to two copies and knows of no third.
The owner now marks the record, and asks again whenever a holder has been replaced.

That was not enough either, since an heir has no such mark. A tester killed a result's creator and then two of its three holders. If the one that was left
had never been asked, it repaired the result to two copies, and the next two losses destroyed it. That holder also took the result to be recomputable, and sought no refuge for it.
So the owner now tells every holder, and names the one that is to make the copy. The others step in when that one goes. If two do, the result has a fourth copy, which gives way as the third does.

## Measuring it again

```sh
pytest tests/faults/test_further_copies.py tests/faults/test_doubtful_reruns.py tests/faults/test_limits_of_reruns.py
```
