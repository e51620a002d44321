# The independent check

`check/` was written from the documents and the command line alone, without reading Treadle's source or tests. It borrows
only the namespaces of `tests/faultkit`. (The probe and the flood came later, from someone who had read both; "The review" covers them.)
[check/PROMISES.md](../check/PROMISES.md) lists the rules and what they
leave out; `tests/test_promises.py`, `tests/test_work_rules.py` and `tests/test_excuses.py` break each rule with a doctored history. `make check-promises` repeats it in four minutes.
**The newest check is [of d8765a1](#the-check-of-d8765a1): 1,150 faults and an hour's soak, and no finding.** It does not cover the changes made since, which it lists.
The one before it, [of 39d607f](#the-check-of-39d607f), failed. So did the soak [of 26b37a5](#the-check-of-26b37a5).

A local cluster is five nodes and three drivers, one of them on a host with no node, each with six threads of load. Faults
come one at a time: nodes killed (one or two, back with the old folder or none); nodes, all nodes, workers, owners and
drivers frozen; workers, owners and drivers killed; hosts cut off both ways, inwards or outwards. They last up to 14 s,
a few 38 s, and three cuts lasted two minutes. A seed fixes the deck, not the timing. The machine was
shared, with a load of up to 245 on 32 cores.

## Runs

| Commit | Where | Faults | Gets | Waits and polls | Actor calls | Found |
|---|---|---|---|---|---|---|
| 2608d48 | seeds 1-6 | 43 | 56,719 | 23,506 | 25,487 | a |
| 3c5a18b | seeds 10-19 | 216 | 246,386 | 101,258 | 110,235 | **1**, **2**, a, b |
| 583a988 | seeds 20-27 | 143 | 170,173 | 69,466 | 76,649 | a, c |
| b8f2241 | seeds 30-37 | 227 | 300,118 | 119,736 | 137,641 | a |
| b8f2241 | 24 machines | 29 | 178,389 | 67,878 | 84,940 | **2**, a |
| 8da6865 | seeds 10, 12-18, 20 | 375 | 355,508 | 141,707 | 163,562 | **1** |
| 8da6865 | seeds 11, 19, 21 | 97 | 74,896 | 30,273 | 32,866 | spoilt by c |
| 8da6865 | 24 machines | 7 | 51,468 | 19,917 | 24,190 | **2**, d |
| aef7428 | seeds 1-6 | 154 | 139,300 | 55,438 | 64,342 | **3** |
| aef7428 | seeds 11, 19, 21 | 81 | 79,704 | 31,759 | 36,425 | **3** |
| 9ed11bd | seeds 16, 20 | 54 | 48,665 | 19,176 | 22,769 | nothing |
| 099db45 | seed 5 | 30 | 22,762 | 8,852 | 10,697 | nothing |
| af2c178 | seeds 1-6 | 158 | 141,632 | 56,239 | 65,527 | nothing |
| af2c178 | seeds 100-107 | 410 | 407,013 | 159,839 | 190,060 | nothing |
| af2c178 | seeds 110-115 | 171 | 164,461 | 65,930 | 75,440 | nothing |
| af2c178 | 24 machines | 18 | 128,807 | 50,287 | 60,440 | **4** |

The last five rows repeat the check after the fixes, with its rules and load unchanged, again without reading the source.
Each was run once. The load on the shared machine was 20 to 30 for the three local runs of af2c178.

The 24 machines had one core each, and eight drivers between them. The 36 faults of the first two runs were 10 power losses,
13 partitions (five of them 6 nodes against 18 for 38 s), 11 spells of 3-10% packet loss and 2 pauses. The third had 6 power
losses, 7 partitions (four of them 6 against 18, for 20 or 38 s), 4 spells of loss and a pause. Faults there went by the clock,
without waiting for waiters, so the 30 s bound is held less tightly than locally.

Apart from c and d below, no run saw wrong bytes, readers that disagreed, a task before its inputs, a ready object pending
again, a saved object lost to one failure, calls out of order or repeated, or two instances of an actor. Since a was mended,
no waiter has been late. No submission was refused, so that rule was not put to the test.

## Violations

1. **Calls failed though retries were unlimited** (promise 7; 70 calls, 4 clusters). Kill the node of an actor with
   `max_restarts=-1` and `max_task_retries=-1`, and leave it down. After 4 s its calls raised `ActorUnavailableError`.
   Fixed in ffccd9c; two of the seeds that had shown it then passed. **Fixed:** not seen at af2c178.
2. **`nodes()` called healthy nodes dead** (promise 5; 59 times). Just as a cut of about 15 s or more healed, a driver on the
   side that was never cut off saw nodes of its own side with `Alive` false. No error followed.
   **It came back: see 7.** It seemed fixed in 426d3ce, as far as the rule sees: none at af2c178, where the earlier runs on 24 machines had 32 and 25. The
   rule excuses any report about a node of the smaller side, though, and one of those looks like this violation: see 4.
3. **A driver that is cut off had its tasks fail for good** (promises 3 and 7; 392 times, two clusters). With no node on its
   own host and 15 s into a cut, its tasks used up their retries without running anywhere. `wait` called them ready, and
   `get` raised `NodeDiedError`, also after the heal. `make check-promises CLUSTERS=1 SEED=5`.
   **Fixed** in 241d615. Seed 5 cut that driver off for 38 s again, and its waiters got errors of loss, none a `NodeDiedError`.
   The rules excuse every error of a reader that is cut off, so what follows the heal was tried by hand at 3ecd71a, with a
   38 s cut both ways, inwards and outwards. Five tasks and two actor calls, made before and during the cut, raised
   `ObjectFetchTimedOutError` from `wait` and `get` from 15.4 s on, and all gave their values 5 s after the heal.
4. **One machine stayed out of touch with some of its peers for up to 30 s after a heal** (promise 7, which allows 5 s;
   22 times, on the 24 machines). **Not seen again, and its cause is not proved:** see "Measuring the heals".
   - 11 to 30 s after two cuts of 38 s had healed, 20 requests raised `OwnerDiedError` (16) or `ActorUnavailableError` (4)
     about owners and an actor that were alive. The first of these heals was followed by a power loss elsewhere and 5% packet
     loss, the second by 10% loss on a third machine.
   - 7 s after the last heal, two of the eight drivers got no work from that machine's node. Just before, a driver on its own
     side of the cut was told that it was dead.
   - All 22 involve the same machine, and only some of its links: after one heal a `get` between it and one peer
     succeeded in 3 s, and with another only after 31 s. No local run showed this, nor either earlier run on 24 machines.
   - That suggests the machine's network, but nothing measured the network apart from Treadle, so a node that is slow to
     reconnect fits as well. To tell them apart, repeat the cuts with a plain TCP and UDP probe between every pair of machines.

After three later fixes, `make check-promises` was run once more on one machine, at e7bd029: 139,955 gets, no violation. The
run on real machines was repeated later, below.

## Where the check itself was wrong

- **a.** 97 "hangs" were the recorder's. A losing attempt is stopped by `KeyboardInterrupt`, which it did not catch, so the
  request stayed open. In 94 the same worker is seen at other work within the bound; the other 3 cannot be told. It now
  records the interruption, and holds it to the 30 s.
- **b.** One `OwnerDiedError` after a pause was right: the scene had dropped the lending actor. That moment is now
  recorded, and excuses only that error, only after it.
- **c.** Frozen processes died of `SIGHUP` when the shell that had launched the run exited. (In the first case no status was
  recorded, so that one is inferred.) They now have sessions of their own, and any that ends by itself is a violation.
- **d.** Four unexplained values and one error, all within the last second: the history was moved while drivers still wrote it.

## Measuring the heals, and provoking refusals

`check/probe.py` now tries plain TCP and UDP between every two hosts, twice a second, and one driver floods until it is refused.
**Neither is independent:** their author had read the source, and also made the fixes that these runs cover. The probe adds an
excuse, for a pair of hosts that it finds still parted after a heal. No run has used it.

| Commit | Where | Faults | Pairs healed | Healed over 1 s late | Gets | Refusals | Found |
|---|---|---|---|---|---|---|---|
| 3b1a629 | 24 machines, the cuts of violation 4 and one more, with loss and power losses | 14 | 609 | 0 | 142,000 | no flood | nothing |
| as 7a8498b | the same machines, cuts of 3.5 to 130 s | 11 | 1,440 | 0 | 133,308 | 14 | nothing |
| as 7a8498b | seeds 1-3 | 67 | 102 | 0 | 64,848 | 21 | nothing |
| b5a9a9b | seeds 4-7 | 93 | 146 | 0 | 105,131 | 32 | nothing |

In the second run an actor on each machine also called one on every other, once a second. After ten of the eleven heals the
slowest pair had an answer within 1.8 s. After the cut of 3.5 s it took 3.7 s: the links outlive so short a cut, and the kernel
tries again at 3 s and then at 6.2 s.

**Violation 4 did not recur, with the same code and the same cuts.** What its history still shows:

- After one heal the machine reached none of the six on the other side for 30.9 s, and then the two busy ones within 1.6 s of
  each other. After another it reached three of six within 3 s, and a busy fourth after 33 s. Other pairs took a median of 1 to 2 s.
- We found nothing in the reconnection that waits so long. A link is dropped after 8 s without an acknowledgement, a try at
  dialling lasts 2.5 s and a handshake 10, and each lane asks again twice a second. The longest wait is the kernel's, above.
- The rented machines' network runs through tunnels, and retries a change that a machine has missed every half minute.

So the network is the likelier cause. That is an inference: nothing measured it then, and we never caught it healing late. The
probe's own traffic may also keep a tunnel awake.

**One real breach turned up**, in 4 nodes and a driver with no node, cut off for 1 to 130 s, both ways and one way, with results
of 10 bytes and of 3 MB in flight. A driver that moves took the node that it left for suspect for 3 s, however well that
node answered, and so read nothing from it and renewed no lease there. After a cut of 8.3 s that came to 5.0 and 5.2 s. It now
trusts the node as soon as it hears from it (a3b2074). In 66 more cuts such a driver took at most 2.1 s, and anyone at most 3.7.

We first took five other delays, of 4.7 to 5.3 s, for slow links. They began after those pairs had already answered again, and
struck three clusters at the same moment: the shared machine, at a load of 75, had stalled.

## A second list, a review, and the soak

Someone else, who also read neither the source nor its tests, listed the promises again from the design and the documents, and
only then opened `check/`. The last column was filled in afterwards.

| Promise | From | Checked by |
|---|---|---|
| A get gives the saved bytes or a lost error: never part of them, never others. | design 1 | `exact_bytes` |
| All readers agree, though the task is nondeterministic and ran twice. | design 1 | `readers_agree` |
| A value read in place stays as it was for as long as it is held, and is read-only. | design 1, quick start | new: `held_values_stay` |
| Damaged bytes are never handed out. | promises 1 | new fault, on disk only |
| A ref inside a value or an argument works while its owner lives and the value was not computed again. | promises 1, ray | `no_needless_error` |
| A task or actor call starts only after its inputs are saved; a failed input fails it unrun. | design 2 | `inputs_first` |
| `wait` reports only saved objects, and a ready one is never pending again. | design 3 | `ready_means_saved`, `ready_stays_ready` |
| A recorded outcome (exception, cancellation, dead actor, timeout) is ready, is raised by get, and never changes. | design 3 | new: `outcomes_never_change` |
| A loss is not a result: `wait` raises, naming the lost refs, and only those. | design 3 | `errors_are_typed`, but not "only those" |
| Every waiter for a lost object has bytes or an error in 30 s, on both sides of a cut. | design 4 | `thirty_seconds` |
| A task that is only slow is waited for, and is never called lost. | promises 4 | `no_needless_error`, for seconds only |
| Heartbeats keep a p99 under 100 ms with a million waits. | design 5 | **not here** |
| No healthy node is given up on. | design 5 | `healthy_nodes_stay` |
| The backlog is bounded; `.remote()` blocks for up to 10 s and then refuses; there is room for a million small tasks. | promises 6 | `backlog_is_bounded`, new: `submissions_return`; not the million |
| A refused task never runs. | design 6 | `refused_never_runs` |
| No notification is dropped: every accepted task ends, and its waiters hear. | design 6 | `thirty_seconds` |
| One failure at a time loses nothing saved, while its owner lives. | design 7 | `no_needless_error` |
| What can be computed again is, after any number of failures. | design 7 | the same, and new: `failures_have_a_cause` |
| A node answers nothing from an old disk, and has a new identity. | design 7 | `exact_bytes` |
| A pause of up to 10 s causes no error. Within 5 s of a cut's healing, reads and actors work. | promises 7 | `no_needless_error` |
| `max_retries=0` runs at most once, and an actor's call is never run again to remake its result. | promises 7 | new: `tasks_run_once`; `calls_run_once` |
| With no room, new objects fail with `OutOfDiskError` and old ones stay. | promises 7 | new faults |
| A driver outlives its node. A dead driver's job ends, and what it held is freed. | promises, clock | `everything_recovers`, the soak |
| A drain moves every copy first. | promises 7 | new fault |
| An actor runs each caller's calls in order. | quick start | `calls_in_order` |
| Its state survives a pause or a cut; two instances never both take calls; it restarts at most `max_restarts` times. | promises 7 | `one_instance`, but no limit between 0 and none |
| It ends with its last handle. | quick start | the soak |
| CPUs are a hard limit within a job. | ray | new: `cpus_are_a_limit` |
| A task that needs much is not passed for ever by tasks that need little. | ray | new load, under `thirty_seconds` |
| Long tasks never shut out another job's short one. | ray | **not here** |
| A generator gives its items in order, each once. | ray | new load, under `exact_bytes` |
| Nothing is kept for what has gone: memory, descriptors and time per job stay flat. | clock, cluster | the soak |
| Logs rotate at 4 MiB and keep one older file. | cluster | the soak, though its logs are small |
| Without the key nothing runs and nothing is read. | README, cluster | **not here** |

The load now also has values of 64 KiB to 24 MiB, as bytes and as arrays, that a driver and an actor hold and look at again;
tasks of half a CPU to a whole node; generators; and tasks that race a cancellation or a timeout, or have no retries. The deck
has gained full, stalled and damaged disks, drains, cuts aimed at an owner, and clocks that jump by 20 s to 400 days and stay
wrong. Only the time of day is wrong: the hosts of a local cluster share one monotonic clock.

### The review

- **The flood** is sound: its refused task waits on a gate that later opens, so it would run if it had been queued. It is weak
  on notifications, since only 200 of some 8,700 tasks have a borrower. It tries neither small tasks nor large arguments.
- **`backlog_is_bounded`** can fail in both directions, and had three holes, now closed. It timed only refusals, so a submission
  could block for a minute and be taken. It subtracted the whole of a freeze that merely touched the submission. And a refused
  actor call or nested task was swallowed unrecorded.
- **The probe** is sound, but one that overslept a try counted it as failed, though it says that a starved probe excuses
  nothing. It no longer does. Nothing held the cuts against the probe either; `cuts_were_real` does.
- **`_parted_late`** needs both ends to agree and ends with the first try that gets through, which is right. It counted every
  host that an actor ever had, even later ones, and now counts only those of the call. It has no upper bound, so read the
  report's count of late heals. No run here used it.
- **Two older excuses were too wide.** A worker that had been cut off excused errors about its objects for ever, and now does
  for 5 s after the heal, if they were saved before. A reader that was hit excused any error, which left violation 3 to be tried
  by hand; `failures_have_a_cause` now allows it only a loss.
- **Still wide:** two faults within 30 s excuse the loss of anything that cannot be recomputed, and faults come about every
  10 s. So the repair of copies is hardly held to account here.

### Runs

Each was run once, on a machine with a load of 17 to 40.

| Source as of | Run | Faults | Gets | Looks at held values | Found |
|---|---|---|---|---|---|
| 7b558f6 | seeds 1-2, before drains, stalls and damage | 42 | 52,868 | 11,999 | nothing |
| 095a445 | seeds 3-4 | 93 | 126,340 | 29,453 | **5** |
| 9ea22ee | seeds 5-6 | 44 | 51,995 | 11,902 | nothing |
| 7b558f6 | the soak, 32 minutes, 10,303 jobs | 92 | | | **6** |

5. **`OutOfDiskError` while other nodes have room** (promise 7 allows it "with no room anywhere"; 4 times, two clusters).
   Give the driver's node a store of 64 MiB and a full disk, and two other nodes 1 GiB each. The fourth `put` of 20 MiB
   fails, and so does every task and actor call that is passed 20 MiB by value. Arguments by ref, and a task's result, work.
   **Fixed:** a node with no room for the first copy now sends it to one more node, apart from the second, before the owner hears
   of it. The same went for an actor's result. The simulator had excused the error for whatever could not be made elsewhere.
   Without that excuse 8 of its first 3,000 seeds failed; now 100,000 pass. Two nodes must still have room: in a cluster of two, one
   full node is enough for the error, and docs/promises.md now says so in place of "anywhere".
6. **A killed node leaves its record in `TREADLE_HOME`**, 400 bytes, though another node takes its folder and its port.
   Run `treadle node --dir D --port P` and kill it, three times: three `.json` files stay, until `treadle down`.
   **Fixed:** a node removes the records of the dead nodes that had its folder. Those of other folders stay, because `treadle logs`
   and `treadle down` find a killed node's files by them.

In the soak every answer was right, and nothing else grew beyond its leeway. Two things are worth watching for a full hour. The
private memory of the long-lived driver's node went from 21.3 to 22.4 to 23.9 MiB, where the other two stayed at 16 to 19. And in
the seventh minute two nodes gained 40 mappings at once, which look like glibc's arenas and cached stacks after a burst of
threads. They stayed level for the other 25 minutes, but such a step late in a run would fail it.
[leaks.md](leaks.md) has what both turned out to be.

## The repeat, after the last fixes

By a third person, who wrote none of Treadle or `check/`, and read the source only for the two reviews below. Everything ran
once, on a release build of ff7172e, with the rules and the load unchanged. **Both runs failed.**

| Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|
| seeds 7300-7305, 1,234 s, on 20 shared cores | 588 | 866,378 | 338,320 | 341,582 | 229 | 13: **7** (7), e (6) |
| 24 one-core machines, 10 minutes | 17 | 182,765 | 69,492 | 73,054 | 17 | 521: **7** (12), f (506), g (3) |
| `make check-attacks` | | | | | | none: 22 passed |

The machines had 9 partitions (one between two groups of three, which the rest could all reach), 5 power losses and 3 spells of
packet loss. Neither run saw wrong bytes, readers that disagreed, a task before its inputs, a ready object pending again, an
outcome that changed, a refused task that ran, or calls out of order or repeated. Violations 1, 3 and 5 did not recur.

7. **`nodes()` still calls healthy nodes dead as a long cut heals** (promise 5; 19 times, at 5 heals, in three local clusters and on
   the machines). This is violation 2 again. Within 0.7 s of the heal of a cut of 18 or 38 s, a driver that was
   never cut off sees `Alive` false for 1 to 10 nodes that were not either, twice for the node on its own host. No error was traced to it.
   To see it, run the check's load on 16 nodes, cut 4 off for 20 s, and call `nodes()` every 20 ms beside each of the other 12.
   At one heal of four, 8 of the 12 were told that the same node was dead, for 40 to 60 ms. The check asks only twice a
   second, so it misses most of these. We guess that the returning side's opinion is still believed for a moment.
   **Fixed since, by the system's authors:** `nodes()` reports such a rumour only once it has stood unrefuted for 2 s. That recipe
   then showed nothing at four heals, which is weak evidence, since it had failed at one in four; a unit test holds the rule.
   It did not recur in the final check.

The other findings look like the check's own. They were left as they were for that run; "Mending the check" has what became of them.

- **e. Six waits of 36 to 45 s** (seed 7302). A driver was cut off for 120 s. Its gets failed at once, so its load ran free, and
  queued 4,186 tasks. After the heal they ran roughly in order, with 9 or more of the 10 CPUs busy from the fifth second, and the six waited
  behind them. Five ended with their task's outcome, and one was told of its owner's death 2.2 s after that. Promise 4 lets a slow
  task take any time, but `thirty_seconds` assumes that the load never has 30 s of work queued.
- **f. 506 findings about cancelled tasks.** A borrower heard of the cancellation up to 11 ms "before" another machine recorded it.
  `ways_to_fail` compares those two clocks without `SKEW_S`. With the cancellations put 0.1 s earlier, all 506 go and no others do.
- **g. Three errors 6 to 22 s after a heal**, all on one machine, which the probe shows was still cut off. Two were about an owner
  beyond the cut. They lack the excuse because a power loss ended that machine's probe before it wrote the outage down; the other end
  did write it. The third, after 19.3 s, was about a result made beyond the cut, and the excuse does not count where an object was made.

**The network was caught healing late.** After one heal, plain TCP and UDP between one machine and all six of the other side
failed for 30.4 s more. After another they failed between it and three of the six for 26 s, and after a third 8 pairs took 5 s.
That is the shape and the length of violation 4, so the inference about its cause now has a measurement behind it. The probe excused 25 errors.

### Does the check hold the promises?

It holds 1 to 4, 6 and 7, within the gaps that the first review lists, and of 5 only that healthy nodes stay. Three more gaps, since narrowed or closed:

- `thirty_seconds` starts again at any fault, even a harmless one or one on an unrelated node. Locally the nemesis waits for
  the waiters, which makes up for it. On real machines it does not.
- The documents now allow `OutOfDiskError` when only one node has room. The deck fills 1, 2 or all 5 disks, and never tries 3 or 4.
- Every local cut parts the hosts into two sides. None is of the kind that an owner does not see, which 7c4c338 changed.

### The simulator's budget (cd729a2)

**No endless run can pass.** A loop in which no time passes is never paid, since only the inspection each second pays. One wait
ends in an hour or fails as a leak, and each further wait costs 150 s from the account for work, which is never refilled. Loops
were planted in a copy of the simulator, to begin with the wait. 7 of seeds 0 to 299 have such a wait.

| Planted | Old budget fails | New budget fails |
|---|---|---|
| A loop that takes no time, or 200 µs a turn | 7 | 7 |
| A wait that starts again for ever | 7 | 7, about seven times later |
| A loop of 1 ms a turn | 0 | 6 |
| A loop of 5 ms a turn | 0 | 0 |
| A loop of 1 ms a turn, in seed 91943 | **yes** | **no** |

So it is stricter nearly everywhere, but **not everywhere**. Of seeds 200,000 to 214,999, which all pass, 394 wait. In those the
room left for a loop is a median of 0.11 of what it was, and in 2 it is more, by up to 1.6 times. In seed 91943, with 30 parties on 2
nodes, it is 3.8 times. What can pass there is a busy loop in a run that ends anyway. [simulator.md](simulator.md) admits the trade, and we accept it.
Seed 91943 now needs 4.4 of the old budget's 6 million, so it would pass without this change, and no longer guards it.

### The two attacks that were corrected

The first versions were never committed, so these are judged against what [attacks.md](attacks.md) says of them.

- **Heartbeats: as strict.** The shorter time, 16.5 s, eases only the control. The attack must now see the node given up on sooner.
  Had a replay been believed, that would take 18 s or more, and the count of answers believed would show it as well. The 6 s for which
  heartbeats vouch are missing from the clock in docs/promises.md.
- **A refusal: weaker than first written, and rightly so by the documents,** which said before the attack was written that a refusal gives up on
  a node. It still demands that the same node comes back and runs a task, which the bug that it found would fail. But the design gives
  up early only on proof of death, so a forged refusal remains an exception to "no healthy node is given up on". And the attack keeps no object
  on the victim, so "nothing is deleted" is not tried.

## Mending the check, and a run with new faults

By a fourth person, who read neither Treadle's source nor its tests. All of e, f and g were the check's own. Each new rule has
doctored histories on both sides of its edge, and was tried on the history that had shown the fault.

| Was | Now (44ac788) | On the old history |
|---|---|---|
| e | The 30 s stand still only while a needed task has yet to start and older tasks of its job run to their end. A loss must still be told within 30 s of the fault. | All 6 go. They were queued for 34 to 44 s. |
| f | A cancellation may seem early only by the lead that the history proves a clock to have: a task that seems to start before it was declared. | All 506 go. The greatest lead was 28 ms, and on one machine it is 0. |
| g | The probe notes an outage as it grows. A late heal also excuses a reader if every copy may have been beyond it, the first where the object was made. | One goes. The other two go once the killed probe's record is filled in from the other end's, which is no proof. |
| Full disks | `OutOfDiskError` is allowed when fewer than two nodes have room. This is wider, as the documents are. | |

A short pause, lost packets or a full disk now add at most their own length to the 30 s, and a fault of a process that had no part
in the scene adds nothing (3f00e8b). The deck has gained cuts between two hosts or groups only, 3 and 4 full disks of 5, and nodes that
return with an older copy of their folder (855d308).

| Commit | Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Found |
|---|---|---|---|---|---|---|---|
| 1a6f86f | seeds 9000-9003, the new faults only | 60 | | | | | h |
| 1a6f86f | seeds 9010-9014, partial cuts and older folders only | 50 | 146,470 | 60,433 | 52,837 | 41 | nothing |
| 855d308 | **seeds 8100-8104, 720 s, the whole deck** | 259 | 406,597 | 161,765 | 157,379 | 110 | **8** |
| e378c7c | seeds 9020-9021, 24 nodes on one machine, partial cuts only | 8 | 49,568 | 20,138 | 18,382 | 14 | nothing |

All were release builds on 20 shared cores, and each was run once. **The main run failed.** The machine's load reached 220 in it. Its faults
included 18 partial cuts (12 of them of 38 s), 12 older folders, and five spells of each number of full disks.

8. **A rerun that meets its task's timeout loses the object for good** (promise 7; twice, in two clusters). Save the result of a
   deterministic task with `timeout=1` and `max_retries=-1`, kill its copies, and let only its second run be slow. `get` raises
   `ObjectLostError`, "it cannot be computed again", and there is no third run. The documents do not list such a task among what
   cannot be computed again. **Fixed** in 65b6fb9: that recipe then gave the bytes. It did not recur in the final check.

- **h.** The first rule for partial cuts put a driver on its own host, and gave 121 findings. But a driver speaks through one node, and
  after a kill that may be any. Drivers now record their node, and with that all 121 go. The documents allow this, since a driver
  does not leave a node that answers it. It does mean that **a driver which can reach every host may get errors from a cut between two others.**

Still wide or untried:

- Any node's failure starts the 30 s again while the owner lives, because the history does not say where copies are.
- Two faults within 30 s still excuse the loss of what cannot be recomputed.
- Full disks refused 94 spills, but no client saw `OutOfDiskError`, even with all five full. So only doctored histories try that excuse.
- A wrong clock is only a wrong time of day.

### The review of that mending

By a fifth person, who wrote none of it and read none of Treadle's source. **The old rules were wrong, but two of the new ones were not as
strict.** Eleven doctored histories passed them, of which the old rules caught ten. All are now caught, and kept in `tests/test_excuses.py`.

| Change | Was the old rule wrong? | What the new one let through |
|---|---|---|
| e, queues | Yes: a slow task has lost nothing. | While its job's queue moved: a borrower that was cut off, or parted from the owner, and waited out the cut; a task whose input had lost its only copy, or its owner before the waiter asked. |
| f, clocks | Yes: it compared two machines' clocks exactly. | Nothing. The lead was 0 in six local histories, and at most 64 ms in two from real machines. |
| g, late heals | Yes: it ignored where the copies were. | A loss though the first copy's node was sound and in reach, once any other node had failed or the reader had been cut off; a loss that the owner could have computed again; an error that is no loss. |
| Full disks | Yes, by promise 7 as it has stood since violation 5. | Nothing that the documents forbid. |
| Partial cuts (855d308) | They are new. | An error that is no loss, blamed on copies; a loss long after the heal, of what was saved during the cut. |
| 3f00e8b, b9e29af | They only narrow. | Nothing. |

On those eight real histories the five rules that these excuses serve find just what they did before the narrowing, so the holes had hidden
nothing there. Still wide: a partial cut between any two of reader, owner, driver and actor excuses any error that `failures_have_a_cause` allows.

**The rewording of the promises (f530934) dropped no limit and loosened none of the seven.** It admits one more: a node whose heartbeats
arrive is given up on after 21 s, not 15. As before it, the documents promise less than the design's flat 30 s in three places: queued tasks behind
a cut that the owner does not see, a stalled disk with much in hand, and one that the kernel's cache partly hides.

**72 nodes on one machine**, each on its own host, were tried twice, on release builds and 12 shared cores. In a third start, with no faults, a node
had connections with a median of 26 hosts, so most pairs had no link of their own. These runs only shake the option down: neither is a whole deck.

| Source as of | Faults | Gets | Actor calls | Found |
|---|---|---|---|---|
| 01a83bb | 10 in 120 s of seed 1, with one cut, of 3 s | 14,443 | 5,606 | nothing |
| after 65b6fb9 | 6 chosen: three cuts of 22 to 38 s, two of them partial; all nodes frozen; 71 disks full; one stalled | 19,897 | 7,897 | nothing |

## Two more tests that were replaced

Reviewed by someone who wrote neither change.

### The simulator's budget, by the minute (9be6abf)

**The old budget was wrong. The new one is as strict on endless loops, but looser than it need be in a wait's first minute.**
At 01a83bb seed 2000104852 spends 2,574 of 2,400 in its first waiting second, and then ends, at 30 a party a second in all.
Loops were planted in a copy of 01a83bb, in the 7 of seeds 0 to 299 that wait and in seed 91943. Each column counts the seeds that fail.

| Planted | Old | New | Earned each second, with at most 5 s in hand |
|---|---|---|---|
| An endless loop that takes no time, or 200 µs a turn | 8 | 8 | 8 |
| The same at 1 ms, 2 ms and 5 ms a turn | 6, 4, 0 | 6, 4, 0 | 6, 4, not tried |
| A wait that starts again for ever | 8 | 8 | not tried |
| 10,000 turns at once, as the wait begins | 8 | **0** | 7 |
| 20 s of 1 ms a turn, as the wait begins | 6 | **2** | 4 |
| 100,000 turns at once, half an hour in | 0 | 7 | 8 |
| Two minutes of 1 ms a turn, half an hour in | 0 | 6 | 6 |

The endless loops fail in the same seeds, up to 56 s later. Seeds 200,000 to 205,999 pass under both at 9be6abf. In their 157 waits and
the 9 above, no minute cost over 42 a party a second, and no burst needed over 1.24 s in hand. So the last column would do, and it passes seed 2000104852.

### A third node's read after a heal (`heal` in tests/drills/losses.py)

**The old test was wrong.** It gave the third node no more time than the driver happened to take, where promise 7 gives 5 s. In 39 heals
of a cut of 20 s, at loads of 21 to 536, a third node's last error came within 1.0 s, and it had read everything within 1.3 s. In 10 of the 27
in which it asked from the moment of the heal, it still got `OwnerDiedError` after the driver had read everything. That fits the
failure, but nobody timed that one, and this build was a little later. Twice a read succeeded and then raised `ObjectLostError`
again, until 0.5 s after the heal. The promise allows that.

**Its first replacement can fail, but is not as strict as the promise.** It looks at the clock only after an error, and an error from one read hides what the others gave.

| Planted | Old | Replacement | Each read retried alone, and the clock checked at the end |
|---|---|---|---|
| Nothing | passes | passes | passes |
| The third node stays cut off from the owner for 2 s more | **fails** | passes | passes |
| The same for 8 s | fails | fails | fails |
| Its reads succeed, but take 8 s | **passes** | **passes** | fails |
| One read gives a wrong value once, while another raises | fails, on the error | **passes** | fails |

The last column of each of these two tables is what was adopted.

## The final check

By someone who wrote none of Treadle or `check/`, and read none of Treadle's source. Everything ran once, on one release build of
**cf583ba**, with the rules and the load unchanged and seeds that were fixed beforehand. **One run failed, on one finding, which we judge
to be the check's own.** It stands as failed: the rule was replaced only afterwards, and nothing was run again.

| Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|
| Seeds 52310-52316, 1,050 s | 557 | 864,834 | 338,932 | 339,528 | 230 | none |
| Seeds 52410-52416, 1,050 s | 558 | 854,871 | 337,278 | 333,497 | 231 | **failed:** 1, i |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 155,652 | 60,246 | 61,019 | 13 | none |
| 72 nodes on one machine, seed 52572, 800 s | 54 | 105,589 | 40,256 | 42,396 | 25 | none |
| `make check-attacks` | | | | | | none: 22 passed |
| The soak, seed 61873, 60 minutes, 17,446 jobs | 172 kills | | | | | none |

The 1,115 faults of the first two, on 28 cores at a load of mostly 18 to 31, were 400 kills, 159 freezes, 258 cuts, 66 partial cuts, 146 faults of
disks, 65 of clocks and 21 drains. 120 lasted over 30 s. No short pause overran 10.25 s, beyond which it would have excused errors.
The machines had 5 cuts, 2 partial cuts, 3 power losses that each took three nodes, and a spell of 5% packet loss. The probe found no late heal in these three runs.

With 72 nodes on one machine, the freeze of all nodes lasted 6.12 s, so it excused nothing, but no pause of all of them came near 10 s. The load is
the same as for five nodes, so most faults there hit a node with little to lose: it had 3 actor restarts, and no error from its three partial cuts.

- **i. A borrower's `get` raised `ObjectFetchTimedOutError` after 19.1 s** (seed 52410, `no_needless_error`). It ran on n2, which was parted from
  n1 and n3. The result had been made on n3, and its owner, a driver, spoke through n4, which reached both sides. If the second copy was on n1, that is
  promise 4's "the owner can reach the copy, and the reader cannot", in its 18 to 25 s. `parted_unseen` has that excuse, but withholds it from
  every node that the owner used during the cut, since an owner can compute the result again. This owner had left n2 2.7 s into the cut, 2.3 s
  before it submitted the task. With that move put before the cut, the same rule excuses the error. **The history does not say where the second copy
  was**, so this is no proof, as for every error with that excuse. The rule should ask where the owner was during the request.

### The rule behind i was replaced afterwards (b79687b)

Reviewed, and then narrowed, by someone who wrote neither the rule nor its replacement, and read none of Treadle's source. **The run above stays failed.**

**The old rule was wrong, and i shows no broken promise.** The owner was on n4 before the object existed, and reached both sides from then on.
The error named the right object, came after 19.1 s, and is the case that promise 4 had listed before the run. Two doubts remain. The second copy's
place is unknown, so a reader that overlooked a copy within its reach would look the same. And the promise is a weak one here: the owner lived, the
task could have run again, and a borrower on n4 had the value in 1 s, yet Treadle found no way round the cut for this `get`.
(It has one since: see "Reading round a cut" in [faults.md](faults.md). The excuse below is therefore now looser than the promise.)

The replacement adds one excuse: the owner reached both sides throughout the request, every copy may have been beyond the cut from the reader,
and the error came after 18 to 25 s. **As first written it was too loose.** We altered the record of i in 20 ways:

| The record of i | Old | b79687b | Narrowed |
|---|---|---|---|
| As it was (1), or with the cut healed 4 s before the error, which promise 7 allows (1) | fails | passes | passes |
| The error is `OwnerDiedError`, `ObjectFreedError`, `ObjectReconstructionFailedError` or a bare `ObjectLostError` (4) | fails | **passes** | fails |
| The request is a `wait` (1) | fails | **passes** | fails |
| The object was made again on the reader's node, or made there before its disk filled (2) | fails | **passes** | fails |
| The error is early, late or no loss; the object is small, never made, or made within reach; the owner stays, or leaves late; the cut hides one node, healed 9 s before, or never was (12) | fails | fails | fails |

It now needs a `get`, an `ObjectFetchTimedOutError`, and an object that was made only beyond the cut. `tests/test_excuses.py` holds those edges.

**Judged again** by the narrowed rule, the same 14 histories of both batches (1,115 faults, 1,719,705 gets) have no finding, and the new excuse is used
once, for i. No fault was dealt again, so this is a second reading of the same record, and not a second run.

### The hour's soak

It ran on four cores that the other runs kept off, and killed 115 workers and 57 nodes. Every answer was right, and nothing grew beyond its leeway.
Each figure is the lower quartile of a quarter of an hour.

| | Second quarter | Third | Last |
|---|---|---|---|
| Private memory of the three nodes that stay (MiB) | 18.3, 14.9, 14.9 | 18.8, 15.5, 15.9 | 19.3, 16.1, 15.9 |
| Their descriptors | 40, 35, 33 | 40, 35, 33 | 40, 35, 33 |
| Their mappings | 97, 90, 87 | 98, 91, 88 | 99, 94, 87 |
| Private memory of the long-lived driver, and of its actor (MiB) | 37.0, 18.7 | 37.2, 18.7 | 37.3, 18.7 |
| That driver's descriptors | 7 | 7 | 7 |
| Its shuffle (ms) | 34.0 | 32.7 | 30.0 |

No kind of job ended slower than it began. **The nodes' memory is not quite flat:** each gained about 1 MiB in half an hour, of the 3.5 or more
allowed, and two of the three were still rising. An hour cannot tell that from a slow leak.

### Promised, and not checked here

The rules hold promises 1 to 4, 6 and 7, and of 5 only that healthy nodes stay. Against the documents as they now are, they leave out:

| Promise | What is not held |
|---|---|
| The clock | Every figure but the 30 s, the 10 s of a pause and the 5 s after a heal. No fault lasts the hour after which things are deleted. |
| 1 | That copies are on two machines, except by the three power losses. Clusters of one or two nodes. Bytes damaged in memory. |
| 3 | That `object_refs` names only the lost. `TaskUnschedulableError`. |
| 4 | **All of "With a stalled disk":** the deck's stalls last 14 s at most, and that error is due after 18. Two faults at once. |
| 5 | The heartbeats' p99, a million waits, the three storms, a driver on a slow link. |
| 6 | Room for a million small tasks, and the limit on large arguments. |
| 7 | The repair of copies, hardly: two failures within 30 s excuse a loss, as they did 407 times in the three runs above. `OutOfDiskError`, which no client saw in the first two. That what a dead process held is freed in 30 s, beyond the soak's staying flat. A finite `max_restarts`. |
| Others | Fair shares between jobs, threaded and `async` actors, `treadle stop`, and the README's figures. The load's largest shuffle is 12 by 12, and the largest cluster has 72 nodes, so nothing here answers the failures at 400 in [scale.md](scale.md). |

## After the way round a cut

By someone who wrote none of Treadle, and read none of its source. The promises were listed again from the documents. Two things
were new since the last check, and the check was changed for both **before** anything ran. Nobody else has reviewed these changes.

- **A reader that is parted only from the copies has no excuse now**, after a partial cut or a late heal. What is left: the owner itself
  is parted from every copy of what it cannot compute again, or a task may be parted from the owner of a borrowed input. The rules only
  narrow. Twelve doctored histories that passed the old ones fail them, and so does the real record of i. The stalled disk behind which there
  is no way round gets no excuse, since the deck never deals both at once.
- **The load has two more scenes.** In one a task reads a `put` of each of 20 owners. In the other, only borrowers and tasks read what the owner made.

Each run was made once, on a release build of **769ca43**, on 28 shared cores at a load of 18 to 43.

| Run | Faults | Gets | Of 16 owners or more | Round a cut | Actor calls | Findings |
|---|---|---|---|---|---|---|
| Seeds 81001-81002, 100 s, to try the new load | 22 | 28,616 | 84 | 1 | 10,081 | none |
| Seeds 82310-82316, 1,050 s | 568 | 902,519 | 2,071 | 1 | 323,794 | **failed:** 15, all j |
| The licences (`tests/test_licences.py`) | | | | | | none |
| The default suite's minute of faults, on two cores and at 0bdb131 | | | | | | none |

Because of j, seeds 82410-82416 were stopped after 2 minutes and the soak (seed 71873) after 25, and neither was judged. The runs with 72 nodes,
on one machine and on 24, and the attacks were not begun. **So this is not a whole check.** Nor did it try the way round much: two gets seem to have taken it.

- **j. A cut kills an actor that is just starting** (promise 7: an actor "survives a pause or a cut"; `no_needless_error`, by the old
  rules too). Three actors with no restarts, in seeds 82310, 82311 and 82314, were created 0.3 to 1.3 s into a partial cut of 38 s,
  and sent to a node beyond it. No constructor ran, and that node lived throughout. Yet 15 s into the cut their calls raised `ActorDiedError`, "node
  was lost while it was starting", which is for good. An actor that has started gives `ActorUnavailableError` instead. The documents list no such limit.
- **An older excuse hides the same thing**: any other fault before an actor's birth excuses its death. That error ended four more actors in this
  run, after a cut or a freeze, and four after cuts in the 1,115 faults at cf583ba. So it is not new.

j was **fixed in 26b37a5**: see "An actor that is starting when its node falls silent" in [faults.md](faults.md).

### The review of those rules, and runs of 0bdb131

A second checker reviewed the tightened rules (371c60d). All 57 older doctored histories still fail, and the 12 new ones had passed the old rules.
In 60,000 random histories the new rules never excused what the old refused, and refused 2,036 more. It noted that the way round a cut is barely exercised.

On 0bdb131, which still had j, it ran 72 nodes on one machine (seed 93472: 68 faults, 117,029 gets, no findings) and the attacks (22 passed).
Seeds 93210-93216 and its soak (seed 93117) were stopped, and not judged, because the code had changed.

## The check of 26b37a5

By a third checker, who wrote none of Treadle and read none of its source. Each run was made once, on one release build of **26b37a5**, with
fresh seeds and the load unchanged. The local runs shared 28 cores, at a load of about 30. **None of its runs had a finding**, by the rules as they
stood or by the narrowed ones below. **The soak, which was run beside them, failed.**

| Run | Faults | Gets | Of 16 owners or more | Round a cut | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|---|---|
| Seeds 94100-94106, 1,050 s | 564 | 909,360 | 2,112 | 0 | 374,257 | 326,898 | 224 | none |
| Seeds 94200-94206, 1,050 s | 566 | 899,106 | 2,155 | 2 | 372,467 | 319,901 | 227 | none |
| 72 nodes on one machine, seed 94372, 800 s | 55 | 118,845 | 860 | 0 | 46,154 | 43,686 | 24 | none |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 185,661 | 1,308 | 3 | 72,946 | 67,695 | 15 | none |
| `make check-attacks` | | | | | | | | none: 22 passed |
| The licences (`tests/test_licences.py`) | | | | | | | | none: 2 passed |

The 1,196 faults were 445 kills, 152 freezes, 276 cuts, 70 partial cuts, 159 faults of disks, 67 of clocks, 23 drains, 3 power losses that
each took three nodes, and a spell of 5% packet loss. 136 lasted over 30 s. No short pause overran 10.25 s, and the probe found no late heal.
The real machines had the same plan of faults as at cf583ba.

### The soak failed

Seed 26639, 60 minutes, 15,770 jobs, 115 workers and 57 nodes killed. No answer was wrong, and descriptors, memory and time per job stayed within
their leeway. But one node's mappings went from 90 to 111, which is beyond theirs. **Fixed since:** see [the stacks](leaks.md#the-stacks).

It was one step and not a slope. In the 45th minute that node had 22 threads for a moment, against its usual 6 to 12; the least count of mappings
was 88 before that, and 108 in every three minutes after. Our reading, not tested, is that the C library keeps the stacks of threads that have
ended. We do not know what started them; bounding them would be the fix. The three nodes' private memory rose by 0.5 to 0.9 MiB between the second
quarter and the last, against 1.0 to 1.2 in the soak before.

### The excuse that hid j

Set beside the documents again, the rules lacked one new promise: that an actor survives a cut from when it is sent to a node. They were
changed for it while the runs were recording, and before any result was seen. A checker who did not write it has since reviewed it: see below.

- A new rule, `actors_outlast_cuts`, allows `ActorDiedError` only after the end of the actor's owner or handle, or a kill that may have hit it.
  No cut or freeze excuses it, even of the reader.
- A cut or a freeze before an actor's birth now excuses only `ActorUnavailableError`, and only once a node may have been given up on.
- An actor that cannot restart must carry on 5 s after a heal. Before, one cut excused all its later calls.
- **One excuse is wider**, as the documents now are: that same error, for an actor with no restarts that may have been sent beyond a partial cut
  from its owner. That happened twice, and the old rules excuse both on other grounds, one of them by the very excuse that hid j.

28 doctored histories in `tests/test_excuses.py` fail these rules, and 20 of them had passed the old ones. Judged again, the real record of 769ca43
now fails for seven actors: the three of j, and the four that were hidden.

At 26b37a5 a long cut or freeze caught ten actors before they had started, twice a partial cut. Each gave `ActorUnavailableError` after 14 to 15 s.
Of 24,238 actors 234 were reported dead, each for a cause that the new rule allows. None with no restarts ran its constructor twice.

**The review** found the rest at least as strict as before, and the wider excuse too wide: it covered an actor that had started within reach, and one
created long into the cut or after its heal. Four more doctored histories showed that, and now fail. Judged again by the tightened rules, which nobody
else has reviewed, all 16 histories above have no finding. Still loose: a node may count as given up on after 13 s, not 15, with the heal's 5 s included.

### Not covered

All of "Promised, and not checked here" still stands, save that one client saw an `OutOfDiskError`. Two failures within 30 s excused a loss 563 times. Also:

- **That such an actor starts once the cut heals.** The load drops an actor whose first calls all fail, so none of the ten was called after the heal.
- The history does not say where an actor was sent. One that never started is excused by a kill of any node or worker, from 2 s before it was created.
- **The way round a cut, hardly:** 5 of 2,112,972 gets seem to have taken it. Its 12 s and its 4 MiB are not measured.
- The real machines had no freezes, no faults of disks and no wrong clocks.

## Ambushes, for what chance seldom met

By a fourth checker, who wrote none of Treadle and read none of its source. The next section reviews these changes, and takes one back.

- **81ee193 is right.** Its four doctored histories pass the rule before it, and taking out either of its clauses lets two through again. In 100,000
  random histories it excused nothing new, and refused 7,616 more. It counted one allowance of 2 s twice.
- **Giving up takes longer.** A starting actor may be unavailable 12.75 s after its creation, not 11, and after a cut of 11 s, not 8. With more than
  eight nodes those are 11 and 9 s. The 13 s from the start of a cut stay, since the documents let a healthy node be 2 s silent before it. That refused
  1,917 more of those random histories, and excused none. Eight of the 16 histories of 26b37a5 were judged again for needless errors, and have none.
- **After the deck, a node is parted from all but one**, with readers and new actors ready for it. Each driver also starts actors, and calls them until they
  answer. Two rules judge these. The deck and its seeds are as they were.

Each run was made once, on a release build of ba56482, on a shared machine. The first and last had almost no deck.

| Run | Ambushes | Gets round a cut: both holders, only copy | Starting actors unavailable, then answered | Findings |
|---|---|---|---|---|
| Seeds 61001-61002 | 2 | 12 (undercounted), 40 | 20 | none |
| Seeds 61100-61102, 220 s | 3 | 17 (undercounted), 60 | 32 | none |
| 72 nodes, seed 61172 | 3 | 61 (undercounted), 60 | 41 | **failed:** 3, all k |

- **k. A node that is in reach is reported dead** (`healthy_nodes_stay`, which is unchanged). Among 72 nodes, one heard nothing from 70 others, and
  was not cut from the last. In all three such cuts, `nodes()` on that last node said after 16.6 to 17.1 s that it was dead. A driver there had an
  actor on it, which had answered 1 to 7 s before. No error was traced to it.

## The review of the ambushes, and the check of ed91e5d

By a fifth checker, who wrote none of Treadle or of the ambushes, and read none of Treadle's source. The ambushes take away no load, fault or rule, and
add no excuse. Doctored histories break both new rules. But two limits were stricter than the documents. Both were changed before any of the runs below
had a result, and nobody else has reviewed that.

- **A silence may end 5 s after the heal, as before**, and not 2 or 4: the documents promise no less. In 100,000 random histories the rule excuses
  nothing that it refused at ed91e5d, and refuses 872 more.
- **A read is "later" only after one that waited over 8 s**, and only where each host has one node. A quick read of a copy already on that side, or a
  read by another node of the machine, would have held a true first read to 10 s.
- The 18 s for a first read are our reading of "about 12 s". In the 11 ambushes that we timed, first reads took up to 10.4 s, and later ones 0.03 s.
- The 12.75 s for a starting actor stay. They are the documents' 15 s less their 2 s, less the error of the record.

Each run was made once, on a release build of ed91e5d, at a load of 30 to 55 on 32 shared cores.

| Run | Faults | Ambushes | Gets | Round a cut: both holders, only copy | Starting actors unavailable, then answered | Findings |
|---|---|---|---|---|---|---|
| 72 nodes, seed 61172 again | 4 | 3 | 26,232 | 69, 60 | 40 | none |
| 72 nodes, seed 62272, 600 s | 40 | 3 | 108,789 | 72, 60 | 44 | none |
| Seeds 62200-62202, 420 s | 107 | 6 | 196,147 | 74, 120 | 63 | **failed:** 1, l |

**k is fixed** by ed91e5d. The same seed parted the same three nodes. Drivers beyond each cut were told that the node was dead, and the one in reach
was not. The earlier history still fails three times.

- **l. An actor is sent to a node that has been silent for over 2 s** (`no_needless_error`, seed 62202). A driver's node was parted from three of its
  four peers, by 0.3 s after the recorded start. The driver made an actor at 2.80 s, and its first call raised `ActorUnavailableError` at 15.23 s, when
  those peers were given up on. That is after 12.4 s, where the documents imply 13. The actor started beyond the cut after the heal, and answered.
  The rule at ed91e5d, which allows 11 s, excuses it. **It has not been fixed, and the limit has not been changed.**

  We do not know the cause. On four nearly idle clusters, with an actor made every 0.1 s after such a cut, the soonest error that we saw came after
  13.08 s. So it needs the load, or a busy machine, which may delay the 2 s. The documents give no allowance for that.

No run was made on real machines. The record from them of 26b37a5 has no finding by the new rules, but gives those nothing to judge. Ambushes are dealt
only on one machine, and only in runs of 200 s or more, so the suite's one minute has none.

## The check of 39d607f

By a sixth independent checker, whose report is recorded here by the next. Since the last section, l was **fixed by e15f982** ([hearsay.md](hearsay.md)),
and the fix for k was replaced by dda6c34. This checker also reviewed eae65d6, the two limits changed above, and found it at least as strict as ba56482:
in 100,000 random histories it excused nothing new, and refused 1,545 more.

| Run | Faults | Gets | Findings |
|---|---|---|---|
| 72 nodes on one machine, seed 71372, 800 s | 58 | 154,769 | **failed:** 2, both m |
| Seeds 71100-71103, 800 s | 255 | 503,517 | none |
| 72 nodes on 24 machines, with no ambush | 11 | 146,248 | none |
| `make check-attacks`, and the licences | | | none: 22 attacks passed |

A run of seven clusters was stopped after 2 minutes, and not judged. **So this is not a whole check.**

- **m. The way round a cut took too long** (`cuts_are_got_round`). One node of 72 was parted both ways from all but the owner's, and two first reads
  took 19.3 s, against 18. The bytes were right, and there was no error. In another ambush five reads took 16.5 s, and ended 25.3 s into the cut.
  d8765a1 is meant to fix it.
- In two ambushes, an actor call between the two nodes that the cut did not part was delayed, by 8.8 s and 4.8 s. No rule judges that.
- **n. An owner that was cut off spent every retry on nodes that it never reached** (`failures_have_a_cause`, once). This came earlier, from a reviewer's
  run on a branch: 72 nodes, seed 1, 220 s. **Fixed** by 8359550 and 0a045d8.

It listed the promises again, and found these **not covered**:

- The retry that is now waived, and the reruns of brief tasks. No rule counts attempts against a finite `max_retries` above 0.
- The order of calls on threaded and `async` actors, `exit_actor`, cancelling methods or generators, polls that lend their CPUs, and `env_vars`.
- The delay of a call between nodes that a cut does not part.
- The 10 s for later reads, where there are two copies or several nodes on a machine.

## The check of d8765a1

By a seventh checker, who wrote none of Treadle or of the check, and read none of Treadle's source. Each run was made once, on one release build of
**d8765a1**, with the rules, the load and the limits unchanged. The local runs shared 28 cores, at a load of about 30 to 60. **No run had a finding.**

| Run | Faults | Ambushes among them | Gets | Round a cut: both holders, only copy | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|---|---|
| 72 nodes on one machine, seed 71372 again, 800 s | 52 | 4 | 153,946 | 22, 80 | 58,914 | 57,111 | 31 | none |
| Seeds 82100-82104, 800 s | 332 | 20 | 622,299 | 232, 400 | 252,356 | 223,618 | 152 | none |
| Seeds 82200-82208, 1,050 s | 755 | 45 | 1,446,645 | 536, 900 | 583,795 | 523,890 | 352 | none |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 0 | 153,861 | 0, 0 | 61,467 | 55,607 | 14 | none |
| `make check-attacks` | | | | | | | | none: 22 passed |
| The licences (`tests/test_licences.py`) | | | | | | | | none: 2 passed |

The 1,150 faults were 382 kills, 155 freezes, 247 cuts, 63 partial cuts, 69 ambushes, 147 faults of disks, 65 of clocks, 18 drains, 3 power losses that each
took three nodes, and a spell of 5% packet loss. 194 lasted over 30 s. No short pause overran 10.25 s, and the probe found no late heal. 763 starting
actors were unavailable, and then answered. The real machines had the same plan of faults as before.

### First reads in the ambushes

| Ambush | First reads began, into the cut | The slowest took | The last ended, into the cut |
|---|---|---|---|
| 72 nodes, inwards | 8.2 s | 4.3 s | 12.5 s |
| 72 nodes, inwards | 8.5 s | 4.3 s | 12.8 s |
| 72 nodes, both ways | 4.5 s | 6.3 s | 10.8 s |
| 72 nodes, both ways | at once | 10.2 s | 10.2 s |
| Each of 65, with 5 nodes | at once | 9.9 to 10.4 s | 10.0 to 10.4 s |

Later reads took at most 0.05 s, and no read failed. At 39d607f the slowest first reads in the four ambushes of that seed took 10.3, 11.0, 16.5 and 19.3 s.

- **m was not seen again, but its very cut was not repeated.** How many faults fit in the 800 s depends on timing, so the same seed drew other nodes
  for its ambushes. Each kind of slow case, a cut both ways with reads that begin at once or late, was met once. That is thin evidence for the fix.
- **The delayed call is still there.** In three of the four ambushes among 72 nodes, the call that starts the first reads was made 0.01 s into the cut, and
  they began only 4.5 to 8.5 s into it. The cut did not part the caller's node from the actor's. With 5 nodes they always began within 0.2 s. No rule judges this
  delay, and we do not know its cause. The 18 s are counted from when a read begins, so they leave it out.

### Not covered

- **Whatever changed after d8765a1.** While these runs recorded, four commits changed the product: 5c4105f, 8e2d395 and 7fff234, about freed objects, and
  3a43efa, about when a read goes round a cut. **None of these runs had them.**
- All of "Promised, and not checked here", and the list under 39d607f. Two failures within 30 s excused a loss 468 times.
- The real machines had no ambushes, freezes, faults of disks or wrong clocks. No ambush among 72 nodes cut only outwards.

### The soak, and what came after

These were run by the system's authors. The soak of d8765a1 had the seed that failed at 26b37a5, 26639, and **passed**: 60 minutes, 16,169 jobs, 115 workers
and 57 nodes killed. The three nodes' mappings and descriptors moved by at most one. Their private memory rose by 0.3 to 1.4 MiB between the second quarter and
the last, which is within the leeway, and unexplained. Between the two, a soak of b45fdfe failed on [an abort at exit](leaks.md#an-abort-at-exit), and one of
39d607f was stopped after half an hour, when that commit failed its check.

The four later commits came of a failed simulator seed ([faults.md](faults.md#one-freed-piece-of-a-living-record)) and of a review. At the last, 7fff234,
83,000 seeds pass, and so did two short runs: 72 nodes (seed 93372, 18 faults) and five clusters of 5 (seeds 93100-93104, 87 faults). **The whole check and the
soak have yet to be repeated on it.**
