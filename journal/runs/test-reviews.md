# Log: reviews of tests that were changed after they failed

When a fault test fails, we fix the system. If the test itself is wrong, we replace it with one that is as strict, and
an independent review checks the change. This log has those reviews up to 2f282e7. Several found that a replacement was
looser than it should have been. Those for the simulator's budget are in [simulator-budget](../simulator-budget.md).

A later audit found that many rules which these reviews accepted were still too loose: see
[strict-check](../strict-check.md) and [strict-simulator](../strict-simulator.md).

## The first review of the fault tests

Two fault tests were wrong. One tied a task to a node behind a partition, and expected its result after the heal. But
the owner had recorded that the task could not be scheduled, and a recorded result never changes, so the test now lets
the task run elsewhere. The other let its background jobs connect to the node that it had frozen.

| Change | Verdict |
|---|---|
| The leak check uses `os.walk` | Sound. It skips only a folder that has vanished, and still lists each one that is there. |
| A third CPU for an actor with a custom resource | Sound. Such an actor holds a CPU, as in Ray, so with two the test could deadlock. |
| A process is gone only when its last thread is | Stricter. |
| The storms' small gets start when due | Sound. Each is still timed from when it was due, and an error still fails the storm. |
| The task beyond the partition may run elsewhere | Sound. Its waiters must still be told, and its result read after the healing. |
| Background jobs attach to the first node | Sound. Other tests inject faults into a driver's node. |
| A trial whose fault missed the job is repeated with an earlier fault | Sound. Its answer is checked first, and a trial that gave an error is never repeated. |
| `check/` records an interrupted request | Sound. It is still held to 30 s, and is a violation in a driver. |
| `check/` records that an actor which had lent refs was dropped | Sound. It excuses only `OwnerDiedError`, for that actor's objects, afterwards. |
| The simulator allowed 60 s under a stalled disk | **Looser than promise 4.** It allows 30 s again. |
| The simulator's other excuses | They were taken for limits of the design, and were added to the promises. They have since been removed from both. |

**The allowance of 60 s hid a bug.** Each read of a last replica waited 21 s for a stalled disk. So a `get` that failed
just short of its 18 s, and tried again, could take 39 s. With the 30 s restored, 20,000 ordinary seeds still passed.
When we biased the seeds by hand towards long stalls and small stores, 5 of 6,000 failed. Timing the wait from the start
of the stall, and not from each read, left 1 of 10,000, in which the last try was the first to meet the disk. Shortening
that wait from 18 s to 5 s left 1 of 15,000, which [read-deadlines](../read-deadlines.md) explains.

**The flipped bits could miss by chance.** Even when a bit was flipped at the very start, it was never read in 3 of 6
trials on disk and 6 of 6 in memory. The test stopped searching at the first piece that it found, which could be left
over from the warm-up, and its search raced a job of 0.1 s. It now stops the driver for each search, and goes on until
the node notices damage. That worked in 20 of 20 trials. Its times now include those stops, and
[the recorded times](faults.md) are from before the change. An independent review found the change sound, since the test
still fails unless the answer is right and the damage was noticed.

## The second review of the fault tests

| Change | Verdict |
|---|---|
| In the test of queued readers, the node whose disk stalls had no CPUs. | **Looser.** With CPUs the test failed, because tasks that any node could run waited on that node for a worker. No answer was wrong and nothing was lost, so promises 4 and 7 held to the letter, but the wait had no end. A node now hands a task back after 5 s in which no worker has started, and the test's node has its CPUs again. |
| The simulator times an "unreachable" error from when a draining node exits. | Sound. That check was new, and the older one is unchanged. Without the clause, 1 of 28,570 seeds with many faults fails: a driver's node left 30 s after it was asked to, the driver had no node, and it was told 15 s later. The node's leaving is the fault. |
| A test calls `wait` before it damages a spill file. | As strict. The test still needs exactly one loss, and the right bytes for the rest. |
| 7630a1a counts the time that a `get` waits for an object whose replicas are in doubt. | **Too wide,** by reading the code. A `get` of one object that was briefly in doubt and one slow task counted the task's time too. So a first failed read 18 to 30 s later was an error, even if a rerun could have helped. The time now counts only if everything that the `get` waits for is in doubt. No test shows the difference. |
| 9ed540a restarted a dead borrower's grace period when the owner could not hear its node. | Right, but it solved only half of the problem. [The borrow barrier](../borrow-barrier.md) replaced it, and its seeds still pass. |

## The test of queued readers, after the proxy fetch

This test expected errors for the driver's objects behind a partition, and with [the proxy fetch](../proxy-fetch.md)
those objects can be read. Its objects now belong to an actor whose node is partitioned from the reader's too. The
waiters and the limits are the same. Its tasks and calls are told in 18.1 to 18.6 s, and the borrower's `get` is told of
a silent owner in 15.7 to 15.9 s.

The review agreed that the old test had become wrong, since its waiters got their values, and that the new one still
fails when queued tasks are not told. But the new one was **looser**: with a long `get`'s look-ahead taken out, it and
the other new tests all passed. A further test now fails in that case.

One other test failed once, on a machine with a load of about 700, because not everything was read within 5 s of a heal.
At that load, the code from before the proxy fetch failed the same check in 9 of 48 runs, and the code after it in none
of 48.

## A third node's read after a heal

**The old test was wrong.** It gave a third node no more time than the driver happened to take, where the promises give
5 s. In 39 heals of a partition of 20 s, at loads of 21 to 536, a third node's last error came within 1.0 s, and it had
read everything within 1.3 s. In 27 of those heals it asked from the moment of the heal, and in 10 of them it still got
`OwnerDiedError` after the driver had read everything. That fits the failure, but nobody timed the failing run, and this
build was a little later. Twice a read succeeded and then raised `ObjectLostError` again, until 0.5 s after the heal,
which the promises allow.

**The first replacement (c3ec51e) could fail, but was not as strict as the promise.** It looked at the clock only after
an error, and an error from one read hid what the other reads gave. We adopted the last column below (fdba003).

| Planted fault | Old | Replacement | Each read retried alone, and the clock checked at the end |
|---|---|---|---|
| Nothing | passes | passes | passes |
| The third node stays cut off from the owner for 2 s more | **fails** | passes | passes |
| The same for 8 s | fails | fails | fails |
| Its reads succeed, but take 8 s | **passes** | **passes** | fails |
| One read gives a wrong value once, while another raises | fails, on the error | **passes** | fails |

## Two attacks that were corrected

The first versions of these attacks were never committed, so the review judged them by what [attacks.md](attacks.md)
says of them.

- **The attack on heartbeats is as strict.** Its shorter time, 16.5 s, eases only the control, and the attack must now
  see the node given up on sooner. If a replayed heartbeat had been believed, that would take 18 s or more, and the
  count of accepted answers would show it as well. The review noted that the promises did not mention the 6 s that
  heartbeats could add.
- **The attack with refused connections is weaker than first written, and rightly so by the documents.** They said,
  before the attack was written, that a refusal makes a node be given up on. The attack still demands that the same node
  comes back and runs a task, which the bug that it found would fail. But only proof of death was meant to shorten the
  15 s, so a forged refusal remained an exception to "no healthy node is given up on". And the attack keeps no object on
  the victim, so it does not test that nothing is deleted.

## The black-box check's rules

The names of findings below are those in [black-box-check.md](black-box-check.md). A *doctored history* is a record of a
run that was edited by hand to break one rule.

### The network probe and the flood of submissions

The probe and the flood were not written independently, so they were reviewed.

- **The flood is sound.** Its refused task waits for an input that later becomes ready, so the task would run if it had
  been queued. It is a weak test of notifications, since only 200 of some 8,700 tasks have a borrower. It tries neither
  small tasks nor large arguments.
- **The rule on backpressure** can fail in both directions, and had three holes, which are now closed. It timed only
  refusals, so a submission could block for a minute and be accepted. It subtracted the whole of a freeze that merely
  overlapped the submission. And a refused actor's call or nested task was not recorded.
- **The probe is sound,** but a probe that overslept a try counted that try as failed, although a starved probe is meant
  to excuse nothing. That is fixed. Nothing had checked that the probe sees the partitions, and a new rule does.
- **The excuse for a network that heals late** needs both ends to agree, and ends with the first try that gets through,
  which is right. It counted every host that an actor ever had, even later ones, and now counts only those at the time
  of the call. It has no upper bound, so read the report's count of late heals. No run had used it yet.
- **Two older excuses were too wide.** A worker that had once been cut off excused errors about its objects for ever. It
  now does so for 5 s after the heal, if they were saved before. And a fault that hit the reader excused any error,
  which is why the fix for a cut-off driver had to be tried by hand. It now excuses only a loss.
- **One excuse stayed wide.** Two faults within 30 s excused the loss of anything that cannot be recomputed, and faults
  came about every 10 s. So the check hardly tested the repair of replicas.

### Three rules that blamed Treadle wrongly (44ac788)

These rules were replaced without reading Treadle's source or tests. Each new rule has doctored histories on both sides
of its boundary, and was tried on the history that had shown the mistake.

| Finding | The new rule | On the old history |
|---|---|---|
| Queued tasks | The 30 s stand still only while a needed task has yet to start and older tasks of its job run to their end. A loss must still be told within 30 s of the fault. | All 6 findings go. They were queued for 34 to 44 s. |
| Clock skew | A cancellation may seem early only by the lead that the history proves a clock to have: a task that seems to start before it was declared. | All 506 findings go. The greatest lead was 28 ms, and on one machine it is 0. |
| Late heals | The probe notes an outage as it grows. A late heal also excuses a reader if every copy may have been beyond it, the first where the object was made. | One finding goes. The other two go once the killed probe's record is filled in from the other end's, which is no proof. |
| Full disks | `OutOfDiskError` is allowed when fewer than two nodes have room. This is wider, as the documents are. | |

Two more changes only made the check stricter. A short pause, lost packets or a full disk add at most their own length
to the 30 s, and a fault of a process that had no part in the workload adds nothing (3f00e8b). The check also gained
partial partitions, 3 and 4 full disks of 5, and nodes that return with an older copy of their folder (855d308).

The review found that **the old rules were wrong, but two of the new ones were not as strict.** Eleven doctored
histories passed them, of which the old rules caught ten. All eleven are now caught (bb70096), and are kept as tests.

| Change | Was the old rule wrong? | What the new one let through |
|---|---|---|
| Queued tasks | Yes: a slow task has lost nothing. | While its job's queue moved: a borrower that was cut off, or partitioned from the owner, and waited out the partition; a task whose input had lost its only copy, or its owner before the waiter asked. |
| Clock skew | Yes: it compared two machines' clocks exactly. | Nothing. The lead was 0 in six local histories, and at most 64 ms in two from real machines. |
| Late heals | Yes: it ignored where the copies were. | A loss though the first copy's node was sound and in reach, once any other node had failed or the reader had been cut off; a loss that the owner could have computed again; an error that is no loss. |
| Full disks | Yes, by promise 7 as it had been reworded. | Nothing that the documents forbid. |
| Partial partitions (855d308) | They are new. | An error that is no loss, blamed on copies; a loss long after the heal, of what was saved during the partition. |
| 3f00e8b, b9e29af | They only narrow. | Nothing. |

On those eight real histories the five rules that these excuses serve find just what they did before the narrowing, so
the holes had hidden nothing there. One excuse stayed wide: a partial partition between any two of reader, owner, driver
and actor excuses any error that has a plausible cause.

The same review found that a rewording of the promises (f530934) dropped no limit and loosened none of the seven. The
rewording admitted one more limit: a node whose heartbeats arrive was given up on after 21 s, and not 15 s. As before,
the documents promised less than a flat 30 s in three cases: queued tasks behind a partition that the owner does not
see, a stalled disk with much I/O outstanding, and a stall that the kernel's cache partly hides.

### The rule for a reader that is partitioned from the replicas (b79687b)

The run of cf583ba failed on one `get` that timed out behind a partial partition. The rule was replaced afterwards, and
**that run stays failed.**

The review found that the old rule was wrong, and that the finding showed no broken promise. The owner was on a node
that reached both sides from before the object existed. The error named the right object, came after 19.1 s, and was a
case that the promises had listed before the run. Two doubts remained. The second replica's place was unknown, so a
reader that overlooked a reachable replica would look the same. And the promise was weak here: the owner lived, the task
could have run again, and a borrower on the owner's node had the value in 1 s, yet Treadle found no way round for this
`get`. That led to [the proxy fetch](../proxy-fetch.md).

The replacement added one excuse: the owner reached both sides throughout the request, every replica may have been
behind the partition from the reader, and the error came after 18 to 25 s. **As first written it was too loose.** The
review altered the record of that finding in 20 ways, whose counts are in brackets.

| The record | Old | b79687b | Narrowed |
|---|---|---|---|
| As it was (1), or with the partition healed 4 s before the error, which promise 7 allows (1) | fails | passes | passes |
| The error is `OwnerDiedError`, `ObjectFreedError`, `ObjectReconstructionFailedError` or a bare `ObjectLostError` (4) | fails | **passes** | fails |
| The request is a `wait` (1) | fails | **passes** | fails |
| The object was made again on the reader's node, or made there before its disk filled (2) | fails | **passes** | fails |
| The error is early, late or no loss; the object is small, never made, or made within reach; the owner stays, or leaves late; the partition hides one node, healed 9 s before, or never was (12) | fails | fails | fails |

The narrowed excuse (094d836) needs a `get`, an `ObjectFetchTimedOutError`, and an object that was made only behind the
partition. Judged again by that rule, the same 14 histories (1,115 faults, 1,719,705 gets) have no finding, and the new
excuse is used once. No fault was injected again, so this is a second reading of the same record, and not a second run.

Once the proxy fetch existed, that excuse was removed (371c60d), before the next run. Two cases remained excused: the
owner itself is partitioned from every replica of something that it cannot recompute, or a task may be partitioned from
the owner of a borrowed input. Twelve doctored histories that passed the old rules fail the new ones, and so does the
real record. A stalled disk combined with a partition has no way round, but gets no excuse, since the check never
injects both at once.

The review of that change found that all 57 older doctored histories still fail, and that the 12 new ones had passed the
old rules. In 60,000 random histories, the new rules never excused what the old refused, and refused 2,036 more. It
noted that the check barely exercised the proxy fetch.

### The rules for actors that are starting (7143df3)

An older excuse had hidden [actors that a partition killed as they started](../starting-actors.md). The rules were
changed while the runs of 26b37a5 were recording, and before any result was seen.

- A new rule allows `ActorDiedError` only after the end of the actor's owner or handle, or a kill that may have hit it.
  No partition or freeze excuses it, even of the reader.
- A partition or a freeze before an actor has started now excuses only `ActorUnavailableError`, and only once a node may
  have been given up on.
- An actor that cannot restart must carry on 5 s after a heal. Before, one partition excused all its later calls.
- **One excuse is wider**, as the documents now are: that same error, for an actor with no restarts that may have been
  sent beyond a partial partition from its owner. That happened twice, and the old rules excuse both on other grounds,
  one of them by the very excuse that had hidden the bug.

28 doctored histories fail these rules, and 20 of them had passed the old ones. Judged again, the real record of 769ca43
fails for seven actors: the three that were found, and four that had been hidden.

The review found the other rules at least as strict as before, and the wider excuse too wide. It covered an actor that
had started within reach, and one that was created long into the partition or after the heal. Four more doctored
histories showed that, and now fail (81ee193). Judged again by the tightened rules, all 16 histories of 26b37a5 have no
finding. One thing stayed loose: a node might count as given up on after 13 s and not 15 s, with the 5 s after a heal
included.

A further review found 81ee193 right. Its four doctored histories pass the rule before it, and taking out either of its
clauses lets two through again. In 100,000 random histories it excused nothing new, and refused 7,616 more. It did count
one allowance of 2 s twice.

### The limits for targeted partitions (996cfc9, eae65d6)

996cfc9 tightened those limits. A starting actor may be unavailable only from 12.75 s after its creation, and not 11 s,
and only after a partition of 11 s, and not 8 s. With more than eight nodes those figures are 11 and 9 s. The 13 s from
the start of a partition stayed, since a healthy node may already have been silent for 2 s. That refused 1,917 more of
the random histories, and excused none. Eight of the 16 histories of 26b37a5 were judged again for needless errors, and
have none.

996cfc9 also added the targeted partitions, with two rules to judge them. Its review found that they take away no load,
fault or rule, and add no excuse, and that doctored histories break both new rules. But two limits were stricter than
the documents. Both were changed (eae65d6) before the next runs had a result.

- **A silence may end 5 s after the heal, as before,** and not 2 or 4 s, since that is what the documents promise. In
  100,000 random histories the rule excuses nothing that it refused at ed91e5d, and refuses 872 more.
- **A read is held to the shorter limit for later reads only after a read that waited over 8 s,** and only where each
  host has one node. Otherwise a quick read of a replica that was already on that side, or a read by another node of the
  machine, would have held a true first read to 10 s.
- The limit of 18 s for a first read stayed. It was the check's reading of the documents' "about 12 s". In the 11
  targeted partitions that were timed, first reads took up to 10.4 s, and later ones 0.03 s.
- The 12.75 s for a starting actor stayed. They are the documents' 15 s, less their 2 s, less the error of the record.

The review of eae65d6 found it at least as strict as ba56482. In 100,000 random histories it excused nothing new, and
refused 1,545 more.

## Tests that changed between 32be98e0 and 0104b3b6

Testers who wrote none of these changes compared each changed test with the one before. Most were as strict, or stricter. These were not.

| Commit | What had become weaker | Since then |
|---|---|---|
| 76ef66ce | A shutdown began only after its node had been given up on. | The immediate case is back. It allowed 20 s and not 12, until [the system was fixed](../bugs/shutdown-waited-for-a-creator-with-no-actors.md). It allows 12 s again. |
| 8abaaf86, e6ecbac4 | The cases of a parked task, and of memory that is taken at once, were dropped. | Both are back. |
| e0e6d2c5 | A full disk whose reads hang no longer had to refuse within 10 s. | That test is back word for word, and so are reads of 60 s. **But it is weaker in effect**, as its reviewer found: the refusal now says "stalled" and not "full", so the task waits for the disk or for room elsewhere. [The two first tests contradict each other](../bugs/lineage-fills-a-slow-disk.md), which the reviewer accepted, so this is a cost in availability. |
| 971d7d46 | A paced generator whose reader a drain has ended is stopped, and no longer runs to its end. | [Undone](../bugs/drain-cut-a-generator-short.md), and the test is back. The test with an endless generator became a known issue. |
| 8e0bedc2 | A queue's reader that has taken nothing is retried, and no longer refused. | Kept, as the purpose of that fix. |

The simulator's oracle now judges a worker's put by its node (c582c117), and excuses fewer losses on full disks (2517cbda). Both were
accepted. The tests of fixes that were undone became known issues again.

## Tests that changed between dbb4a843 and 0aa0c17e

Testers who wrote none of these changes compared each with the test before.

| Commit | Verdict |
|---|---|
| 36a60a61, 2d0742ca, fe2d8732, 2e83a660 | Each known issue's script became a test that is as strict. |
| 732ac87d, 35139cf2 | The earlier tests are back, each with a stricter case. |
| 678bbcb1 | The item must still be added once. But the repeat must now raise `AmbiguousPutError`, where the script expected it to return. |
| b323a8a7 | A known issue's script that fails without showing its bug is now skipped, and not counted as an expected failure. |
| b4f661b1 | The test waits until every node has saved the stop, so it is easier than the script that it replaced. Without the wait [it failed once in 48 runs](../bugs/stop-returns-before-every-node-has-saved-it.md), so that script is back as a known issue. |

The fixes in bbac7872, 4d828303, b34df124 and a part of bcdd8112 were undone, with their tests, because each caused a worse bug. Those
cases are known issues.

## Tests that changed between d72fe1cf and 3ac76f71

The testers' verdicts on the authors' changes are in [waves](waves-and-patience.md), [drains](drains-and-scaling.md), [groups](check-of-the-groups.md),
[resumed runs](resumed-runs.md) and [Ray Data](ray-data.md). A reviewer who wrote none of it then read the whole difference, and what the testers had changed themselves.

| Change | Verdict |
|---|---|
| `test_a_drain_keeps_an_ended_actors_tasks_for_a_node_that_is_restarting_or_has_no_cpus` waited for its first line | Weaker, and restored. It could count before a second run, which is what a wrong transfer would cause. It now counts once the driver has no unfinished task. |
| The cases that refused placement groups and metrics | Rightly removed, but nothing then checked that a `placement_group` of the wrong type is refused. That case is back. |
| Two known issues "show sometimes" (12cb538a, 64c19df4) | **Weaker, and not restored.** A cure would go unnoticed. But each has passed with its bug uncured, one of them six times in a row, so a strict mark would fail at random. A script that breaks still fails. |
| Three known issues' scripts wait for conditions (64c19df4) | As strict. Each has the same trigger, and showed its bug in one more run. |
| Tune's and Train's victim is the first node that the work reaches (6c7614a4) | As strict. The work is still held on the victim at the same step when the fault comes, and the limits and the checks of the result are the same. |
| `util.metrics` is below the adapters (0ce8771a) | As strict. It may import less than before. The test has one exception, where it had two. |
| `tests/known_issues` lost the stream that had read its input | Rightly replaced. The test proves the loss first, and adds a case with unread inputs. |
| `tests/known_issues` lost the hung disk of two | Rightly replaced. The test demands all of that disk's bytes, in the same 45 s. |
| The check judges the errors of gangs, listed actors and resumed runs (0c71db50) | Stricter. They wait for 30 s and not 20, but every error and timeout used to be ignored. |
| `ids_run_once`, `earlier_lives_end`, and copies in zones, in the check and the oracle | Stricter. Each excuses a part of what it did. |
| `thirty_seconds` allows for patience | The same for a job with none. The patient driver is an added one, so no load is lost. A seed no longer draws the faults that it did. |
| A wave takes the place of `kill-two` | Only on request, or with zones. |
| The invariants of slots, with no lending | Stricter. No grant is excused from the limit. |
| The tests of groups, of exclusive resources and of the modelled night (be9b5bd4, 2efb88e7, e95a1b4e) | They only gained cases. The older nights have the same speeds and limits. |
| The test of a job that its sinks limit (92f1e00a) | Rightly replaced, with the rule. |
| The modelled slow machine had a fifth of its speed, in place of a tenth (70a35328) | Weaker, since the slower case was lost. Both cases now run, each with its own limit. |
| A patient job whose driver has died is not taken to heal (3ac76f71) | Rightly replaced. That driver stays silent, and the wait is still bounded by its patience. The rule is a little wider than it need be, since it also covers a death that a node saw. |

### What the documents promise less than at d72fe1cf

| Then | Now |
|---|---|
| A silent node is suspect after 2 s. | It takes up to 5 s on a node with over 64 links. The page said "hundreds", and is corrected. |
| An actor or a generator whose owner is silent lends everything, and keeps its state. | It lends only CPUs. It may be killed for the rest if it may be retried or restarted, or is superseded. Otherwise other work waits until the silence or the job ends. |
| An actor that only silent processes refer to lends its GPU after 32 s. | It keeps it for up to an hour, which is a known issue. |
| No halted or frozen worker was killed for its resources. | It may be, and what it cannot hand over is lost. |
| A joining node's copies are checked, with no limit on the pace. | A busy node gives that a tenth of its time, so `catching up` lasts longer. |
| A lost node's work reaches one more node every 5 s. | After a wave, each step is a third of the nodes that were lost. |
| Large results spread over all nodes, in one hop. | They take up to 128, or 64 of a larger cluster. A share of over 128 nodes makes two hops, and some maps keep to their sinks. |
| A generator waits only for its items to be stored. | It also waits while its caller has yet to receive about 8,000. |
| An ended actor's tasks still run in a drain. | They do, but perhaps under new ids, and after the drain has returned. |

Other new exceptions apply only to those who ask for a new feature: `forget`, a drain's deadline, two lives under `--retries`, names in `/metrics`,
and `sudo` and signals in a watched worker.

A last reading found both widenings of the patient deadline weaker than the promise. Now only a death that no node can see lasts, and only a request of the awaited attempt
holds up its waiter. Each has a case that must be flagged. The tighter rule has not been run on a cluster.

### The last changes to the product

These were only read. No way was found to lose data, hang or answer wrongly.

| Commit | What was looked for |
|---|---|
| f8911314 | A task whose inputs were dropped asks again at its slot, and joins no batch without them. A late piece cannot enter the new gather, which has another serial. |
| e95a1b4e | Asking the maker first only reorders the holders. No reader moves if there is no helper. At most a fifth of the sinks are dismissed, and fewer than two means the grid. |
| 92f1e00a, 2108403d | A set that sparing or sharing leaves empty, or in one zone, is filled up again. |
| b06343d2, 2efb88e7 | The early eviction needs a frozen worker that owns nothing, and a queued successor for each of its attempts. |
| e62be72b | No request becomes zero. Options and bundles refuse less than 0.0001, and every multiple of that below 1,000 converts exactly. |

## Tests that changed between 9677b56d and 2def8275

Those of published results, of detached actors and of the last cures of lost data are in their own logs.
What was tried on real processes is in [exits-grids-and-acknowledgements](exits-grids-and-acknowledgements.md).

| Change | Verdict |
|---|---|
| The oracle lets a lost attempt be told that a streamed input was freed | Rightly replaced. The condition is the one that already allowed the freeing: another attempt has returned, and this one still runs. |
| The oracle counts an attempt with no retry as dispatched once its owner has queued it | Weaker, and tightened. A user cannot tell a stalled channel from a lost frame. But the rule took the owner's word, even for a node that had ended. That node must now have been alive. |
| The oracle allows an error that names a silent creator of the task's group | Rightly added. The error is not final, and the task used to wait with none. |
| The simulator's operator forgets one of two voters | Weaker, and tightened. It believed the registry's count, so one that failed to grow was excused. The cluster must now have had room for only two. |
| It recovers the names after the loss of one of two zones | Weaker, and tightened in the same way. Four voters were taken as proof of two zones, which are now counted at the fault. What is recovered must still be linearizable. |
| It forgets vanished nodes that deny a founding its majority | Right, since they might be founding another registry. `docs/shared.md` did not name that step, and now does. |
| It recovers the names after a wave | Right. Most voters must really be gone. |
| The check tells a driver from a worker that had its pid | Rightly replaced. Three written histories had a driver start a task. A worker does now, and each is still flagged. |
| A patient waiter's inner request, and a queue's errors, in the check | Stricter. |
| `freeze` waits until SIGSTOP has taken effect | As strict. No limit changed, and the fault is now certain to have begun. |
| The repetition of an item logs before it yields (b0cb9b2e) | As strict. The reader must still get all three items after the repetition has read the queue. |
| The script of the very slow link swallows `ObjectLostError` | Weaker, and tightened. A final loss, or any loss in the control, fails it again. |
| The scripts of starved tasks and of a stand-in's dropped piece became staged tests | Rightly replaced. Each old script passed three times of three. |
| Two scripts that raced became staged tests that must fail | Stricter about when the bug shows, but they no longer use real processes. Each has a control. |
| A get beside a slow task | Stricter. The old case must now pass, and a larger one stays a known issue. |
| A silent creator's records are counted after the heal (601a3166) | Rightly replaced. It must now keep its puts until then. No attempt may start, before or after. |
| The copy of an invalid Arrow slice may be valid | Rightly replaced. It must still be equal, and a valid value must stay valid. |
| `slog` may also be had under the MPL | As strict. The exact expression is pinned, and offers Apache 2.0. |
| `raft-proto` and `fxhash` have no licence file | Weaker, and tightened. The test now checks what its comment claimed: both offer Apache 2.0, and that text ships. |
| The layers of the Python package, and the index of the bugs | As strict. |

Under the tighter rules the seeds that once failed still pass, and so do 1,260 seeds with shared names.

| Promise | Verdict |
|---|---|
| An idempotent task's lost result waits 15 s if a task with effects would be repeated for it | Narrower. The old rule broke that other task's promise. |
| `init` fails after 15 s of silence, and not 2.5 | Needed for the promise about short partitions. |
| A generator waits for a silent reader, and a silent creator's group gives an error that is not final | Each cures a known issue. |
| A joining node may be catching up for 20 s more, and not 5, while a voter is replaced | Slower, and needed to keep the names. |
