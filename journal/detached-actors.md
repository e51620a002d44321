# A detached actor belongs to a keeper, which the registry fences

## The problem

Nothing outlived the script that made it, so each analyst loaded a copy of the same service. A handle already worked from another living job. What was missing
was an owner that stays, a name that all jobs agree on, and a way to replace that owner without ever having two instances.

## Who owns the actor

Only the last option was built.

| Option | Why not |
|---|---|
| The node | A node would decide outcomes, and would need the owner's placement, restarts and leases a second time. |
| One service job for all detached actors | They would share one user, one set of settings and one fate. |
| **One submitted job for each, the *keeper*** | Chosen. [Standbys](submit-once.md) already keep a command's folder and start it again. It costs 30 MiB, 0.5% of a core, and 0.4 to 0.65 s at creation. |

The keeper never unpickles the class or its arguments, so it needs none of the job's packages. The creator claims the name *before* it submits the keeper.
So forty racing jobs start one keeper, and a loser's keeper cannot turn up late and create an actor that nobody was told of.

## Two instances

Standbys let two lives of a job overlap during a partition, so they cannot be the fence. The fence is the [actor's lease](actor-leases.md). A keeper reads its entry every second,
and *backdates* each lease to the start of its last successful read. A successor changes the entry by compare-and-set, and waits for one lease, which is 14 s. A separate lease from the
registry to the keeper would have added its own length to that wait.

An actor that may be replaced must therefore stop when the registry has no majority: its keeper cannot tell that from being cut off. But the default is `max_restarts=0`, and such an actor
is never replaced. So it needs no confirmation and goes on answering, and in exchange its name is freed only on proof that it has stopped.

## Handles

Each keeper gives the actor a new id. Wrapping handles in Python would have lost the calls that were queued, and their order. So a process calls a *proxy*, a record of its own whose
queue is pointed at each new actor in turn, with the epochs shifted so that a new keeper looks like a restart. All the rules for retries and order are then the existing ones.
A handle holds no borrowed ref, and is plain data.

## Jobs that do not use shared names

Creating an ordinary actor could ask the registry when that answers, and go ahead when it does not. But then `get_if_exists` would find a shared actor on one day and make a second
on the next. So the rule does not depend on the weather: a job's own names come first, and an ordinary actor meets a detached one only if its job has used that name for one.
The driver keeps that list. A `get_actor` that misses in a namespace which the program has named cannot be answered without a majority. Its error is both a `RegistryError` and a `ValueError`,
so `except ValueError: create` goes on, and is refused if it creates something detached.

## What failed, and wrong guesses

- Groups were assumed to work across jobs, as handles did. Their creator refused other jobs. Once it did not, a staged test crashed a node: an ending bundle charged its workers' CPUs to
  the bundle's job, and not to their own.
- Every Daft worker looks for an event log by name, in a named namespace. That would have made every Daft job found a registry, so Daft's lookups stay in their job, as those of Ray's libraries do.
- **The first race proved less than it seemed to.** With the fence taken out it still passed. All hosts shared one state folder, so a keeper that was cut off moved to another node through
  its Unix socket. With a folder for each host, the same mutant gives "the instances ... both answered" at the first partition.
- A [long drain retired the standbys](bugs/long-drain-retired-the-standbys.md).
- A ref that the actor has made goes with the keeper's job, but a caller's driver inherits its record and is not told. It [got an error that was not final](bugs/ref-of-an-ended-detached-actor-was-lost-only-for-now.md).

## Measurements

The machine was busy, with a load average of about 100 on 32 cores, and the build was the quick one.

| What | Result |
|---|---|
| 40 jobs on 5 hosts for 480 s, with 10 faults: cuts, pauses, kills, drains, a power cut, and restarts with empty disks | 19,426 answered calls and 3,095 answered uses of the name, over 3 holders and 10 instances. No violation. The longest wait was 26.4 s. |
| `get_actor` from another job, 3 runs | medians of 1.41 to 1.55 ms, p99 of 5.4 to 8.0 ms |
| A process's first `get_actor`, which imports the code | 17 ms |
| `kill`, until the name is free | 16 to 49 ms |

An ordinary call gains a few checks of an empty `Option`: in five runs in turn, its median was 0.11 to 0.22 ms without them and 0.12 to 0.22 ms with them.
An ordinary named actor that a worker creates costs one more round trip to its driver.

```sh
python bench/shared_actors.py
PYTHONPATH=tests python -m check.name_race --seconds 480 --seed 0    # as root
```
