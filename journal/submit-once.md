# A node announces that it will start a job, and then asks every other

## The problem

A tester sent `treadle submit` SIGTERM, as Airflow does at a timeout, and ran it again. Both jobs ran to the end, each stage ran 32 tasks
instead of 16, and `treadle stop nightly` refused because two jobs had that name. And a job whose node died stayed lost until a person noticed.
Both need one node, and only one, to decide to start a command, in a cluster with no head and no vote.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The client looks in the history, and then submits | Two clients in the same second both find nothing. |
| Hash the id to one node, which decides | That node changes whenever one joins or is degraded, and two clients may disagree on it. |
| Take a lock at the history's three replicas | A lock needs a lease or a release, and each has its own failures. |
| Note the intent locally, and then ask every running node | **Chosen.** Of two nodes, one must see the other's intent or its record. No node keeps state for another, so there is nothing to expire. |

It costs one small message to each node, and only with `--id` or when a life is lost. A node that has just frozen holds up such a submission until it is
given up on, which takes 15 s. Asking only the replicas would avoid most of those waits, but would miss a record that has not reached a new replica.

## Lives

Each life has a record of its own, and the lives share a further id that no record has. We first meant to reuse one record, as a driver does that moves between
nodes. But there an outcome beats any later version, so a life that failed because it was cut off would have overwritten its running successor.
Nor can the first life's id stand for all: a life whose driver is fenced is recorded as stopped, and the news of that would stop the others.

A life does not end itself when it hears nobody. With a lease, lives could not overlap in a partition. But then a healthy job would die with its
standbys, as on two machines of which the idle one is powered off. So a life is killed only when it has seen a later one, and the manual says when two can overlap.

A standby that is itself cut off sees the job's node as silent. It would start a second life, which on healing would kill the healthy first. So it needs answers from
half of the members, none of which may list that node as running. Exactly half is enough, or a cluster of two could never retry. A new `--id` needs more than half.

A runner gives its command 3 s to end when its node dies. The next life waits 3.5 s for that, which is most of what a kill costs. A pause or a cut costs 15 s.

A command with an id or retries begins only when the replicas have its record, or have had 2 s to take it. At first every command did, which on a busy disk can
add a second to a job that gains nothing by it.

## What was tried on it

`tests/faults/test_generated_job_faults.py` submits ids through several nodes at once, and kills, drains or pauses one of them a few milliseconds later. `JOB_FAULT_SEEDS` sets
the number of schedules. None of 40 broke a rule. In at least two, a node died after it had recorded a job and before it had a standby, and a client that had attached waited two minutes for its 75.

The black-box check's first workload had lives of 15 s, and in ten faults none was struck, since faults are about 25 s apart. Its jobs now last for four faults. In
ten kills, drains and partitions, ten jobs had 17 lives. Two pairs overlapped, each in a partition of 38 s, and the earlier life was last seen about 1 s after the heal.

The real `PipesRayJobClient` of dagster-ray ran an asset through `JobSubmissionClient`. It showed that we had missed `get_address`, which Ray's class inherits.
Of Airflow's operators we only read Astronomer's.
