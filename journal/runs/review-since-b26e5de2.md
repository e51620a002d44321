# Log: what promises less or accepts more than at b26e5de2

An independent reading of every changed or deleted line in `docs/promises.md`, `check/`, the simulator's oracles and staged faults, `tests/faults`
and the fault kit, up to 4f8cd990. The tests of objects, operations and libraries were read more quickly. Earlier reviews are in [test-reviews](test-reviews.md).
It leaves out the simulator's disk for admission, `test_job_profile`, suspicion in a crowd, the first scrub and the test of large stages.

## Undone or tightened

| Change | What was found | Now |
|---|---|---|
| The oracle took a halt for the dropping of a named actor's first handle (c24a84f4). | It then excused every error about that actor, whatever the halt was for. Without it all fixed seeds and staged faults passed, and so did 5,200 fresh seeds. | Undone. |
| No test on real nodes showed that a silent node's idempotent tasks all start again. | The expected failure was replaced when its bug was fixed, and the new test was deleted eight minutes later (e78fafc9). That test was wrong: it took `Alive` to last until a node is given up on, but a suspect is not `Alive`. The three tasks started after 2.3 to 2.6 s, in four runs. | Restored, with a limit of 10 s. A staged fault has the old limit of 4 s. |
| A set of alike instances that lost both copies could give a final error or its value. | The error was accepted even if a rerun had made the same bytes. | That fails. |
| A staged known issue cut off a restarted actor 2 s later, so that its bug would still show. | The old timing had been cured, and nothing tested that. | Both timings run, and the old one must pass. |
| The page no longer said that a subtask's ref or set earns a copy, and said that every such copy is made in the background. | The code still did both as before. | Both are promised again, and the first has a test. |

## Wrong before, and rightly replaced

| Change | Verdict |
|---|---|
| The oracle allows a rerun once the only copies left are unlisted, and have been out of reach for 15 s. | The old rule [never gave up on such a copy](../bugs/simulated-tasks-ran-again-too-early.md), though the promise does. The new one asks the same 15 s of it as of any other. It does accept that one case more. The 5,200 seeds pass under the old rule too. |
| The kit tries again to remove a killed node's folder. | It is set-up, and checks nothing. The folder must still be gone before the restart. |
| Two tests with `copies=1` assert a final error once both copies are destroyed. | They were strict expected failures for that same error, so they accept the same runs. |
| `assert_dead` waits for the last death, and the history's tests look only for its databases. | The counts are the same. |
| `earlier_lives_end`, `repeats_have_a_cause`, third copies in the check, and the oracle's lack of room | Stricter. |

## Less than before, for a new contract

| Change | Why it stands |
|---|---|
| A rerun's waiters are told at 24 s and not 20, and five tests follow. | Forty jobs must lose a tenth of their machines [with no error](../one-deadline.md). The 30 s stands, and the compiler checks it. |
| `test_counts` allows a task one `poll` and one `pselect6`. | The old limits fail on just those two. They find the files that a task has kept open, without which a job [could lose them in silence](../debts.md). |
| A worker keeps its own copy of a value with one holder up to 448 MiB, and not 512. | It ended [the cliff in `put`](../shuffle-of-puts.md). That copy was never promised, and no test changed. |
| A stage's result may be saved seconds after its task ends. | That is how outboxes work. "Saved" still means two machines. |
| A job may wait for room, where it used to fail. | Admission. |
| A loss in a cluster that has never had a driver starts no catch-up. | There is nothing to copy. No earlier test changed. |
| A cluster of one machine that has lost a node refuses a module that only tasks import and that is newer than the job. | A task must see its driver's code or raise. But this refusal is often needless, and is a known issue. The two cures that were built [each failed a test](../module-editions.md). |
| A remote driver fetches its workers' arguments of up to 1 MiB, and not 16. | Larger ones get a third copy. |
| With `copies=1`, a result that is owed a second copy is saved with one if no other machine has room. | Its task used to fail for a copy that it had not asked for. |
| Lost work starts on all its nodes at once, and the gate's four unit tests are gone. | It must start within 5 s. [Refuges](../quarantine.md) protect the data, and have their own tests. |
| After a restart of a minority, a new `--id` waits for `forget --absent`. | A start is decided only by facts. |
| A daemon child no longer fails a job. An actor that waits for ever in an executor does, and so does a dropped actor's unflushed file. | Workers and actors end as Python programs do. |
| Only marked tasks are adopted. Some programs of `Pool` and Dask's `store` raise, as does an append after a killed commit. `[x] + refs` raises for a wide call's refs. | Each follows its family's new rule, and gives a right answer or a typed error. |

The page also gained limits that the code had before, and that were known issues or went unsaid: a ref that was only raised or pickled by hand,
a large exception, a rerun that fails all its tries, a shuffle's nondeterministic maps, a paused attempt's other threads, and a shortage that comes again.

## Dead code

A search for repeated lines found 7 pairs in `python/`, all alike only in shape, and 211 in `crates/`. Of the first 30 of those, most are tests' templates and lists of fields.
A search for names with no user found one function, `Vacancy::of_idle_node`, which is deleted. What reads the ids and markers of b26e5de2 stays, since stored data must open.
The grid, the rests and the lending of nodes are still used by small and lone stages.
