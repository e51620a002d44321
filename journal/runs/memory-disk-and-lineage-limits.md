# Attacks on the limits of memory, disk and lineage

A tester who wrote none of this code read it, and then ran small programs on real processes, from c90b3e41 to aa8097c1. The machine had
100 to 200 runnable threads on 32 cores for most of that time, so no time here is a measurement.

## What broke

| Program | Result | Now |
|---|---|---|
| An actor keeps 49,000 views of one array | Over 120 s, against 17 s in 0.1.0 | [Fixed](../bugs/many-views-of-one-object-took-quadratic-time.md) |
| Four tasks with different `memory=`, or four restartable actors, each kill their node | 40 and 32 of 60 saved objects lost | [Fixed](../bugs/unlike-tasks-and-actors-escaped-the-quarantine.md): none lost |
| A job spills to a disk with under a tenth free | `OutOfDiskError` | [Fixed](../bugs/nearly-full-disk-took-no-spills.md) |
| Actors read a stored array beside tasks that leak | 1 reader of 84 killed by the brake | [Partly fixed](../bugs/brake-killed-a-reader.md): 1 of 216, which may be chance |
| A task or an actor passes 1.1 MB by value, and returns the result's ref. Every node is then killed. | Lost for good, where 50 KB is computed again | Open, and stated in the promises |

The last would need the argument's bytes to go to the driver with the task. A result's ref waits for that message, so every nested task's large
arguments would pass through one process, perhaps over a remote driver's link. That was not built.

## What held

- **The driver's arguments of 1.1 MB** outlasted every node: by position, by keyword, as an array, as twenty small ones, in a closure, in a chain, beside a ref,
  with two returns, for a generator, for a task whose parent reads it, and for a restarted constructor.
- **Shared spill files.** A disk of 64 MiB was filled with results of 40 KB four times, and a tenth to a half of them were kept at random. The room came back each
  time, and every byte was right. Then all 58 files of one node of three were truncated, overwritten or deleted, two thirds of the results were dropped, and a second
  node was drained. Nothing was lost.
- **Runs.** 48 maps of 120 ragged pieces (0 bytes to 1.2 MB) were spilled on four nodes. They were read by index, at random with repeats, and backwards by
  row, as arguments and by `get`, and each byte was compared. That held with one node's files damaged, the same with a drain, two drains, failing reads, hanging reads,
  a full disk, stalled writes, a node killed during the reads, two nodes killed, and five sixths of the pieces dropped, also on full disks. Each was run once.
- **The brake** left no process stopped, and no worker was reported frozen, in any of these runs. When another program took a pod's memory, the pod's actors were killed, as in 0.1.0.

## Not tried

Millions of small results with a failing disk, control groups of version 2, a holder that is paused during a cut, and a remote driver's kept arguments.

## The tests that had been changed

| Change | Verdict |
|---|---|
| `a_batch_does_not_mix_memory_with_disk` flips its predicate | As strict |
| The refusal at 2 GiB of lineage became a test of the cut | Contradicted by the rule, and rightly replaced |
| The oracle excuses a task that was cut | Rightly. It checks the further copy, but only at calm times, and its test that a budget was exceeded counts all that was ever stored, so a needless cut can pass. `test_what_the_program_still_holds_does_not_count_against_the_budget` covers one such case. |
| The script of a slow disk's known issue no longer showed it | [Not cured](../bugs/lineage-of-unreadable-results-fills-a-slow-disk.md), and the script shows it again |
