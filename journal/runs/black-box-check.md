# Log: the black-box check, up to 2f282e7

> These runs used rules that were later found to be too loose, so "no finding" here is weaker than it sounds. In the
> last run, one excuse for lost data was used 468 times. [strict-check](../strict-check.md) and
> [unlisted-excuses](../unlisted-excuses.md) have the stricter rules and the later runs.

The check in `check/` works like Jepsen. It records what clients send and get back while faults are injected under load,
and then judges that *history* against [the promises](../../docs/promises.md).
[check/PROMISES.md](../../check/PROMISES.md) lists its rules, and `make check-promises` runs it, which then took four
minutes. Each rule has a test that breaks it with a doctored history.

The check was written independently, from the documents and the command line alone, without reading Treadle's source or
tests. It shares only the network namespaces of `tests/faultkit`. Unless a section says otherwise, each round below was
also run independently, and each run was made once. Changes to the rules were reviewed: see
[test-reviews.md](test-reviews.md). The soaks that ran beside these rounds are in [soaks.md](soaks.md).

A local cluster was five nodes and three drivers, with six threads of load in each driver. One driver was on a host with
no node. Faults came one at a time, from a shuffled schedule:

- One or two nodes were killed, and came back with their old folder or none.
- One node, all nodes, workers, owners or drivers were frozen.
- Workers, owners or drivers were killed.
- Hosts were cut off in both directions, inwards or outwards.

Most faults lasted up to 14 s, a few lasted 38 s, and three partitions lasted two minutes. A seed fixes the schedule of
faults, but not their timing. The machine was shared, with a load of up to 245 on 32 cores.

## The findings

| Bug in Treadle | Found at | What became of it |
|---|---|---|
| Failed retries: calls failed although their retries were unlimited. | 3c5a18b | Fixed in ffccd9c. |
| False deaths: `nodes()` called healthy nodes dead as a partition healed. | 3c5a18b, ff7172e | Fixed in 426d3ce, and again in 9bc4ed6. |
| Cut-off driver: its tasks failed for good. | aef7428 | Fixed in 241d615. |
| Slow heal: one machine stayed out of touch for 30 s. | af2c178 | The network was probably at fault. |
| Full node: `OutOfDiskError` while other nodes had room. | 095a445 | Fixed in 47763b8. |
| Leftover file: a killed node's record stayed on disk. | 7b558f6 | Fixed in 47763b8. |
| Rerun timeout: it lost the object for good. | 855d308 | Fixed in 65b6fb9. |
| Partitioned reader: a `get` timed out although its data was safe. | cf583ba | The promises then allowed it. [proxy-fetch](../proxy-fetch.md) fixed it. |
| Starting actor: a partition killed it. | 769ca43 | Fixed in 26b37a5. |
| Reachable node called dead. | ba56482 | Fixed in ed91e5d, and then in dda6c34 instead. |
| Actor sent to a silent node. | ed91e5d | Fixed in e15f982. |
| Slow proxy fetch. | 39d607f | d8765a1 was meant to fix it, on thin evidence. |
| Retries spent on nodes that were never reached. | A branch before 39d607f | Fixed in 8359550 and 0a045d8. |
| Delayed call between nodes that were not partitioned. | 39d607f, d8765a1 | **Not explained.** |

The check also made mistakes of its own. They are named in the tables below, in plain type, and explained beside them.

## The first round

| Commit | Where | Faults | Gets | Waits and polls | Actor calls | Found |
|---|---|---|---|---|---|---|
| 2608d48 | seeds 1-6 | 43 | 56,719 | 23,506 | 25,487 | unrecorded interrupts |
| 3c5a18b | seeds 10-19 | 216 | 246,386 | 101,258 | 110,235 | **failed retries**, **false deaths**, unrecorded interrupts, a dropped actor |
| 583a988 | seeds 20-27 | 143 | 170,173 | 69,466 | 76,649 | unrecorded interrupts, hangups |
| b8f2241 | seeds 30-37 | 227 | 300,118 | 119,736 | 137,641 | unrecorded interrupts |
| b8f2241 | 24 machines | 29 | 178,389 | 67,878 | 84,940 | **false deaths**, unrecorded interrupts |
| 8da6865 | seeds 10, 12-18, 20 | 375 | 355,508 | 141,707 | 163,562 | **failed retries** |
| 8da6865 | seeds 11, 19, 21 | 97 | 74,896 | 30,273 | 32,866 | spoilt by hangups |
| 8da6865 | 24 machines | 7 | 51,468 | 19,917 | 24,190 | **false deaths**, a moved history |
| aef7428 | seeds 1-6 | 154 | 139,300 | 55,438 | 64,342 | **cut-off driver** |
| aef7428 | seeds 11, 19, 21 | 81 | 79,704 | 31,759 | 36,425 | **cut-off driver** |
| 9ed11bd | seeds 16, 20 | 54 | 48,665 | 19,176 | 22,769 | nothing |
| 099db45 | seed 5 | 30 | 22,762 | 8,852 | 10,697 | nothing |
| af2c178 | seeds 1-6 | 158 | 141,632 | 56,239 | 65,527 | nothing |
| af2c178 | seeds 100-107 | 410 | 407,013 | 159,839 | 190,060 | nothing |
| af2c178 | seeds 110-115 | 171 | 164,461 | 65,930 | 75,440 | nothing |
| af2c178 | 24 machines | 18 | 128,807 | 50,287 | 60,440 | **slow heal** |

The last five rows repeat the check after the fixes, with its rules and load unchanged, again without reading the
source. The load on the shared machine was 20 to 30 for the three local runs of af2c178.

The 24 machines had one core each, and eight drivers between them. The 36 faults of the first two runs were 10 power
losses, 13 partitions (five of them 6 nodes against 18 for 38 s), 11 spells of 3-10% packet loss and 2 pauses. The third
had 6 power losses, 7 partitions (four of them 6 against 18, for 20 or 38 s), 4 spells of loss and a pause. Faults there
followed a timetable, and did not wait until the last fault's waiters had been told, so the 30 s bound is held less
tightly than locally.

Apart from the hangups and the moved history, no run saw any of these: wrong bytes, readers that disagreed, a task that
started before its inputs, a ready object that was pending again, a saved object lost to one failure, calls out of order
or repeated, or two instances of an actor. Once interrupts were recorded, no waiter was late. No submission was refused,
so that rule was not tested.

**Failed retries** (promise 7; 70 calls in 4 clusters). Kill the node of an actor with `max_restarts=-1` and
`max_task_retries=-1`, and leave it down. After 4 s the actor's calls raised `ActorUnavailableError`. After the fix, two
of the seeds that had shown it passed, and it was not seen at af2c178.

**False deaths** (promise 5; 59 times). Just as a partition of about 15 s or more healed, a driver that had never been
cut off saw nodes of its own side with `Alive` false. No error followed. It seemed fixed in 426d3ce: there were none at
af2c178, where the earlier runs on 24 machines had 32 and 25. But the rule excused any report about a node on the
smaller side, and one such report during the slow heal looks like this bug. It came back at ff7172e.

**Cut-off driver** (promises 3 and 7; 392 times, in two clusters). A driver with no node on its own host was cut off.
After 15 s its tasks had used up their retries without running anywhere. `wait` called them ready, and `get` raised
`NodeDiedError`, even after the heal. `make check-promises CLUSTERS=1 SEED=5` showed it. After the fix, seed 5 cut that
driver off for 38 s again, and its waiters got only errors of loss. The rules excused every error of a reader that is
cut off, so the time after the heal was tried by hand at 3ecd71a, with a partition of 38 s both ways, inwards and
outwards. Five tasks and two actor's calls, made before and during the partition, raised `ObjectFetchTimedOutError` from
`wait` and `get` from 15.4 s on. All gave their values 5 s after the heal.

**Slow heal** (promise 7, which allows 5 s; 22 times, on the 24 machines). One machine stayed out of touch with some of
its peers for up to 30 s after a heal.

- 11 to 30 s after two partitions of 38 s had healed, 20 requests raised `OwnerDiedError` (16) or
  `ActorUnavailableError` (4) about owners and an actor that were alive. The first of these heals was followed by a
  power loss elsewhere and 5% packet loss, the second by 10% loss on a third machine.
- 7 s after the last heal, two of the eight drivers got no work from that machine's node. Just before, a driver on its
  own side of the partition was told that it was dead.
- All 22 involve the same machine, and only some of its links: after one heal a `get` between it and one peer succeeded
  in 3 s, and with another only after 31 s. No local run showed this, nor either earlier run on 24 machines.

That suggested the machine's network. But nothing had measured the network apart from Treadle, so a node that was slow
to reconnect would have looked the same.

After three later fixes, the check was run once more on one machine, at e7bd029. It made 139,955 gets, and found
nothing.

### The check's own mistakes in that round

- **Unrecorded interrupts.** 97 "hangs" were the recorder's fault. An attempt that is no longer needed is stopped by
  `KeyboardInterrupt`, which the recorder did not catch, so its request stayed open. In 94 cases the same worker is seen
  at other work within the bound, and the other 3 cannot be judged. The recorder now records the interruption, and holds
  it to the 30 s.
- **A dropped actor.** One `OwnerDiedError` after a pause was right, because the workload had dropped the actor that
  owned the object. That moment is now recorded. It excuses only that error, and only afterwards.
- **Hangups.** Frozen processes died of `SIGHUP` when the shell that had launched the run exited. In the first case no
  exit status was recorded, so that one is inferred. The processes now have sessions of their own, and any that ends by
  itself is a violation.
- **A moved history.** Four unexplained values and one error, all in the last second, came from moving the history's
  files while drivers were still writing them.

## Measuring the heals, and provoking refusals

The check gained a *probe*, which tries plain TCP and UDP between every two hosts twice a second. It also gained a
driver that submits tasks until it is refused. **Neither was written independently:** both were written with knowledge
of the source, together with the fixes that these runs cover. The probe adds an excuse, for a pair of hosts that it
finds still partitioned after a heal. None of these runs used that excuse.

| Commit | Where | Faults | Pairs healed | Healed over 1 s late | Gets | Refusals | Found |
|---|---|---|---|---|---|---|---|
| 3b1a629 | 24 machines, the partitions of the slow heal and one more, with loss and power losses | 14 | 609 | 0 | 142,000 | no flood | nothing |
| as 7a8498b | the same machines, partitions of 3.5 to 130 s | 11 | 1,440 | 0 | 133,308 | 14 | nothing |
| as 7a8498b | seeds 1-3 | 67 | 102 | 0 | 64,848 | 21 | nothing |
| b5a9a9b | seeds 4-7 | 93 | 146 | 0 | 105,131 | 32 | nothing |

In the second run an actor on each machine also called one on every other, once a second. After ten of the eleven heals
the slowest pair had an answer within 1.8 s. After the partition of 3.5 s it took 3.7 s: the connections outlive so
short a partition, and the kernel tries again at 3 s and then at 6.2 s.

**The slow heal did not recur, with the same code and the same partitions.** We looked again at its history and at the
code.

- After one heal the machine reached none of the six on the other side for 30.9 s, and then the two busy ones within
  1.6 s of each other. After another it reached three of six within 3 s, and a busy fourth after 33 s. Other pairs took
  a median of 1 to 2 s.
- We found nothing in the reconnection that waits so long. A link is dropped after 8 s without an acknowledgement, a try
  at connecting lasts 2.5 s and a handshake 10 s, and each channel asks again twice a second. The longest wait is the
  kernel's, above.
- The rented machines' network runs through tunnels, and retries a change that a machine has missed every half minute.

So the network is the likelier cause. That is an inference: nothing measured it then, and we never caught it healing
late. The probe's own traffic may also keep a tunnel awake.

**One real breach did turn up.** We cut off a driver that had no node of its own, in a cluster of 4 nodes, for 1 to
130 s, both ways and one way, with results of 10 bytes and of 3 MB in flight. A driver that moved treated the node that
it had left as suspect for 3 s, however well that node answered. So it read nothing from that node, and renewed no lease
there. After a partition of 8.3 s, that came to 5.0 and 5.2 s. A driver now trusts the node as soon as it hears from it
(a3b2074). In 66 more partitions such a driver took at most 2.1 s, and any reader at most 3.7 s.

We first took five other delays, of 4.7 to 5.3 s, for slow links. They began after those pairs had already answered
again, and struck three clusters at the same moment: the shared machine, at a load of 75, had stalled.

## A second list of the promises

An independent review listed the promises again, from the requirements and the documents, and only then opened `check/`.
The last column names the rule that checks each promise, and was filled in afterwards.

| Promise | Source | Checked by |
|---|---|---|
| A get gives the saved bytes or a lost error: never part of them, never others. | promise 1 | `exact_bytes` |
| All readers agree, though the task is nondeterministic and ran twice. | promise 1 | `readers_agree` |
| A value read in place stays as it was for as long as it is held, and is read-only. | promise 1, the quick start | new: `held_values_stay` |
| Damaged bytes are never handed out. | promise 1 | new fault, on disk only |
| A ref inside a value or an argument works while its owner lives and the value was not computed again. | promise 1, docs/ray.md | `no_needless_error` |
| A task or actor call starts only after its inputs are saved; a failed input fails it unrun. | promise 2 | `inputs_first` |
| `wait` reports only saved objects, and a ready one is never pending again. | promise 3 | `ready_means_saved`, `ready_stays_ready` |
| A recorded outcome (exception, cancellation, dead actor, timeout) is ready, is raised by get, and never changes. | promise 3 | new: `outcomes_never_change` |
| A loss is not a result: `wait` raises, naming the lost refs, and only those. | promise 3 | `errors_are_typed`, but not "only those" |
| Every waiter for a lost object has bytes or an error in 30 s, on both sides of a partition. | promise 4 | `thirty_seconds` |
| A task that is only slow is waited for, and is never called lost. | promise 4 | `no_needless_error`, for seconds only |
| Heartbeats keep a p99 under 100 ms with a million waits. | promise 5 | **not here** |
| No healthy node is given up on. | promise 5 | `healthy_nodes_stay` |
| The backlog is bounded; `.remote()` blocks for up to 10 s and then refuses; there is room for a million small tasks. | promise 6 | `backlog_is_bounded`, new: `submissions_return`; not the million |
| A refused task never runs. | promise 6 | `refused_never_runs` |
| No notification is dropped: every accepted task ends, and its waiters hear. | promise 6 | `thirty_seconds` |
| One failure at a time loses nothing saved, while its owner lives. | promise 7 | `no_needless_error` |
| What can be computed again is, after any number of failures. | promise 7 | the same, and new: `failures_have_a_cause` |
| A node answers nothing from an old disk, and has a new identity. | promise 7 | `exact_bytes` |
| A pause of up to 10 s causes no error. Within 5 s of a partition's healing, reads and actors work. | promise 7 | `no_needless_error` |
| `max_retries=0` runs at most once, and an actor's call is never run again to remake its result. | promise 7 | new: `tasks_run_once`; `calls_run_once` |
| With no room, new objects fail with `OutOfDiskError` and old ones stay. | promise 7 | new faults |
| A driver outlives its node. A dead driver's job ends, and what it held is freed. | the promises | `everything_recovers`, the soak |
| A drain moves every copy first. | promise 7 | new fault |
| An actor runs each caller's calls in order. | quick start | `calls_in_order` |
| Its state survives a pause or a partition; two instances never both take calls; it restarts at most `max_restarts` times. | promise 7 | `one_instance`, but no limit between 0 and none |
| It ends with its last handle. | quick start | the soak |
| CPUs are a hard limit within a job. | docs/ray.md | new: `cpus_are_a_limit` |
| A task that needs much is not passed for ever by tasks that need little. | docs/ray.md | new load, under `thirty_seconds` |
| Long tasks never shut out another job's short one. | docs/ray.md | **not here** |
| A generator gives its items in order, each once. | docs/ray.md | new load, under `exact_bytes` |
| Nothing is kept for what has gone: memory, descriptors and time per job stay flat. | the promises, docs/cluster.md | the soak |
| Logs rotate at 4 MiB and keep one older file. | docs/cluster.md | the soak, though its logs are small |
| Without the key nothing runs and nothing is read. | README.md, docs/cluster.md | **not here** |

After that review, the load also had values of 64 KiB to 24 MiB, as bytes and as arrays, that a driver and an actor hold
and look at again; tasks of half a CPU to a whole node; generators; and tasks that race a cancellation or a timeout, or
have no retries. The faults gained full, stalled and damaged disks, drains, partitions aimed at an owner, and clocks
that jump by 20 s to 400 days and stay wrong. Only the time of day is wrong: the hosts of a local cluster share one
monotonic clock.

These runs were on a machine with a load of 17 to 40.

| Source as of | Run | Faults | Gets | Looks at held values | Found |
|---|---|---|---|---|---|
| 7b558f6 | seeds 1-2, before drains, stalls and damage | 42 | 52,868 | 11,999 | nothing |
| 095a445 | seeds 3-4 | 93 | 126,340 | 29,453 | **full node** |
| 9ea22ee | seeds 5-6 | 44 | 51,995 | 11,902 | nothing |
| 7b558f6 | the soak, 32 minutes, 10,303 jobs | 92 | | | **leftover file** |

**Full node** (4 times, in two clusters). Promise 7 allowed `OutOfDiskError` only "with no room anywhere". Give the
driver's node a store of 64 MiB and a full disk, and two other nodes 1 GiB each. The fourth `put` of 20 MiB failed, and
so did every task and actor's call that was passed 20 MiB by value. Arguments by ref and tasks' results worked. Now a
node with no room for the first replica sends it to one more node, before the owner hears of the object. The same fix
applies to an actor's result. The simulator had excused this error for whatever could not be made elsewhere. Without
that excuse, 8 of its first 3,000 seeds failed, and after the fix 100,000 pass. Two nodes must still have room, so in a
cluster of two, one full node is enough for the error. The promises were reworded to say so.

**Leftover file.** A killed node left its record of 400 bytes in `TREADLE_HOME`, even when another node took its folder
and its port. Running `treadle node --dir D --port P` and killing it, three times, left three `.json` files until
`treadle down`. A node now removes the records of dead nodes that had its folder. Those of other folders stay, because
`treadle logs` and `treadle down` use them to find a killed node's files.

## The check of ff7172e

These runs used a release build, with the rules and the load unchanged. **Both runs failed.**

| Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|
| seeds 7300-7305, 1,234 s, on 20 shared cores | 588 | 866,378 | 338,320 | 341,582 | 229 | 13: **false deaths** (7), queued tasks (6) |
| 24 one-core machines, 10 minutes | 17 | 182,765 | 69,492 | 73,054 | 17 | 521: **false deaths** (12), clock skew (506), late heals (3) |
| `make check-attacks` | | | | | | none: 22 passed |

The machines had 9 partitions (one between two groups of three, which the rest could all reach), 5 power losses and 3
spells of packet loss. Neither run saw wrong bytes, readers that disagreed, a task before its inputs, a ready object
pending again, an outcome that changed, a refused task that ran, or calls out of order or repeated. The failed retries,
the cut-off driver and the full node did not recur.

**False deaths came back** (promise 5; 19 times, at 5 heals, in three local clusters and on the machines). Within 0.7 s
of the heal of a partition of 18 or 38 s, a driver that was never cut off saw `Alive` false for 1 to 10 nodes that were
never cut off either. Twice that included the node on its own host. No error was traced to it.

To see it, run the check's load on 16 nodes, cut 4 off for 20 s, and call `nodes()` every 20 ms beside each of the
other 12. At one heal of four, 8 of the 12 were told that the same node was dead, for 40 to 60 ms. The check asks only
twice a second, so it misses most of these. We guessed that the returning side's gossip was believed for a moment. Since
9bc4ed6, `nodes()` reports such gossip only once it has stood unrefuted for 2 s. The same recipe then showed nothing at
four heals. That is weak evidence, since it had failed at only one in four, but a unit test holds the rule, and the bug
did not recur at cf583ba.

The other findings were the check's own mistakes. They stand for that run, and
[the rules were replaced](test-reviews.md#three-rules-that-blamed-treadle-wrongly-44ac788) afterwards.

- **Queued tasks: six waits of 36 to 45 s** (seed 7302). A driver was cut off for 120 s. Its gets failed at once, so its
  load was not held back, and queued 4,186 tasks. After the heal they ran roughly in order, with 9 or more of the 10
  CPUs busy from the fifth second, and the six waited behind them. Five ended with their task's outcome, and one was
  told of its owner's death 2.2 s after that. Promise 4 lets a slow task take any time, but the rule assumed that the
  load never has 30 s of work queued.
- **Clock skew: 506 findings about cancelled tasks.** A borrower heard of the cancellation up to 11 ms "before" another
  machine recorded it. The rule compared those two clocks with no allowance for skew. With the cancellations put 0.1 s
  earlier, all 506 go and no others do.
- **Late heals: three errors 6 to 22 s after a heal**, all on one machine, which the probe shows was still cut off. Two
  were about an owner beyond the partition. They lack the excuse because a power loss ended that machine's probe before
  it wrote the outage down; the other end did write it. The third, after 19.3 s, was about a result made beyond the
  partition, and the excuse does not count where an object was made.

**The network was caught healing late.** After one heal, plain TCP and UDP between one machine and all six of the other
side failed for 30.4 s more. After another they failed between it and three of the six for 26 s, and after a third 8
pairs took 5 s. That is the shape and the length of the earlier slow heal, so the inference about its cause now has a
measurement behind it. The probe excused 25 errors.

The review of this round found that the check held promises 1 to 4, 6 and 7, within the gaps that were already known. Of
promise 5 it held only that healthy nodes are not given up on. It listed three more gaps, which were later narrowed or
closed.

- The rule's 30 s start again at any fault, even a harmless one or one on an unrelated node. Locally the fault injector
  waits for the waiters, which makes up for it. On real machines it does not.
- The documents now allow `OutOfDiskError` when only one node has room. The check fills 1, 2 or all 5 disks, and never
  tries 3 or 4.
- Every local partition divides the hosts into two sides. None is of the kind that an owner does not see, which 7c4c338
  changed.

## Runs with new faults

| Commit | Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Found |
|---|---|---|---|---|---|---|---|
| 1a6f86f | seeds 9000-9003, the new faults only | 60 | | | | | a driver's location |
| 1a6f86f | seeds 9010-9014, partial partitions and older folders only | 50 | 146,470 | 60,433 | 52,837 | 41 | nothing |
| 855d308 | **seeds 8100-8104, 720 s, every kind of fault** | 259 | 406,597 | 161,765 | 157,379 | 110 | **rerun timeout** |
| e378c7c | seeds 9020-9021, 24 nodes on one machine, partial partitions only | 8 | 49,568 | 20,138 | 18,382 | 14 | nothing |

All were release builds on 20 shared cores. **The main run failed.** The machine's load reached 220 in it. Its faults
included 18 partial partitions (12 of them of 38 s), 12 older folders, and five spells of each number of full disks.

**Rerun timeout** (promise 7; twice, in two clusters). Save the result of a deterministic task with `timeout=1` and
`max_retries=-1`, destroy its replicas, and let only its second run be slow. `get` raised `ObjectLostError`, "it cannot
be computed again", and there was no third run. The documents did not list such a task among what cannot be computed
again. After the fix, that recipe gave the bytes, and the bug did not recur at cf583ba.

**A driver's location** was the check's own mistake. The first rule for partial partitions assumed that a driver is on
its own host, and gave 121 findings. But a driver talks through one node, and after a kill that may be any node. Drivers
now record their node, and with that all 121 findings go. The documents allowed this, since a driver did not leave a
node that answered it. It did mean that **a driver which could reach every host might get errors from a partition
between two others.**

These gaps remained.

- Any node's failure starts the 30 s again while the owner lives, because the history does not say where copies are.
- Two faults within 30 s still excuse the loss of what cannot be recomputed.
- Full disks refused 94 spills, but no client saw `OutOfDiskError`, even with all five full. So only doctored histories
  try that excuse.
- A wrong clock is only a wrong time of day.

Clusters of 72 nodes on one machine, each node with a host of its own, were tried twice, on release builds and 12 shared
cores. In a third start, with no faults, a node had connections with a median of 26 hosts, so most pairs used
[relays](../relays.md). These runs only tried out that option, and neither had every kind of fault.

| Source as of | Faults | Gets | Actor calls | Found |
|---|---|---|---|---|
| 01a83bb | 10 in 120 s of seed 1, with one partition, of 3 s | 14,443 | 5,606 | nothing |
| after 65b6fb9 | 6 chosen: three partitions of 22 to 38 s, two of them partial; all nodes frozen; 71 disks full; one stalled | 19,897 | 7,897 | nothing |

## The check of cf583ba

These runs used one release build, with the rules and the load unchanged, and seeds that were fixed beforehand. **One
run failed, on one finding.** We judged that finding to be the check's own mistake. The run stands as failed, because
the rule was replaced only afterwards, and nothing was run again.

| Run | Faults | Gets | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|
| Seeds 52310-52316, 1,050 s | 557 | 864,834 | 338,932 | 339,528 | 230 | none |
| Seeds 52410-52416, 1,050 s | 558 | 854,871 | 337,278 | 333,497 | 231 | **failed:** 1, partitioned reader |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 155,652 | 60,246 | 61,019 | 13 | none |
| 72 nodes on one machine, seed 52572, 800 s | 54 | 105,589 | 40,256 | 42,396 | 25 | none |
| `make check-attacks` | | | | | | none: 22 passed |
| The soak, seed 61873, 60 minutes, 17,446 jobs | 172 kills | | | | | none |

The 1,115 faults of the first two, on 28 cores at a load of mostly 18 to 31, were 400 kills, 159 freezes, 258
partitions, 66 partial partitions, 146 faults of disks, 65 of clocks and 21 drains. 120 lasted over 30 s. No short pause
lasted over 10.25 s, beyond which it would have excused errors. The machines had 5 partitions, 2 partial partitions, 3
power losses that each took three nodes, and a spell of 5% packet loss. The probe found no late heal in these three
runs.

With 72 nodes on one machine, the freeze of all nodes lasted 6.12 s, so it excused nothing, but no pause of all of them
came near 10 s. The load is the same as for five nodes, so most faults there hit a node with little to lose: it had 3
actor restarts, and no error from its three partial partitions.

**Partitioned reader** (seed 52410). A borrower's `get` raised `ObjectFetchTimedOutError` after 19.1 s. The reader ran
on node n2, which was partitioned from n1 and n3. The result had been made on n3, and its owner was a driver on n4,
which reached both sides. If the second replica was on n1, this was a case that the promises then allowed, with an error
in 18 to 25 s.

The check had an excuse for that case. But it withheld the excuse from every node that the owner had used during the
partition, since an owner can compute the result again. This owner had left n2 2.7 s into the partition, which was 2.3 s
before it submitted the task. With that move put before the partition, the same rule excuses the error. **The history
does not say where the second replica was,** so this is no proof, and the same is true of every error with that excuse.

### What was promised and not checked

| Promise | What is not held |
|---|---|
| The timings | Every figure but the 30 s, the 10 s of a pause and the 5 s after a heal. No fault lasts the hour after which things are deleted. |
| 1 | That copies are on two machines, except by the three power losses. Clusters of one or two nodes. Bytes damaged in memory. |
| 3 | That `object_refs` names only the lost. `TaskUnschedulableError`. |
| 4 | **Everything about stalled disks:** the check's stalls last 14 s at most, and that error is due after 18. Two faults at once. |
| 5 | The heartbeats' p99, a million waits, the three storms, a driver on a slow link. |
| 6 | Room for a million small tasks, and the limit on large arguments. |
| 7 | The repair of copies, hardly: two failures within 30 s excuse a loss, as they did 407 times in the three runs above. `OutOfDiskError`, which no client saw in the first two. That what a dead process held is freed in 30 s, beyond the soak's staying flat. A finite `max_restarts`. |
| Others | Fair shares between jobs, threaded and `async` actors, `treadle stop`, and the README's figures. The load's largest shuffle is 12 by 12, and the largest cluster has 72 nodes, so nothing here answers the failures at 400 in [scale.md](scale.md). |

## The check of 769ca43

Before anything ran, the check was changed in two ways. A reader that is partitioned only from the replicas lost its
excuse. And the load gained two workloads: in one a task reads a `put` of each of 20 owners, and in the other only
borrowers and tasks read what the owner made.

The runs used a release build, on 28 shared cores at a load of 18 to 43.

| Run | Faults | Gets | Gets from 16 owners or more | Gets through a proxy | Actor calls | Findings |
|---|---|---|---|---|---|---|
| Seeds 81001-81002, 100 s, to try the new load | 22 | 28,616 | 84 | 1 | 10,081 | none |
| Seeds 82310-82316, 1,050 s | 568 | 902,519 | 2,071 | 1 | 323,794 | **failed:** 15, all starting actors |
| The test of licences | | | | | | none |
| The default suite's minute of faults, on two cores and at 0bdb131 | | | | | | none |

Because of that finding, seeds 82410-82416 were stopped after 2 minutes and the soak (seed 71873) after 25, and neither
was judged. The runs with 72 nodes, on one machine and on 24, and the attacks were not begun. **So this is not a whole
check.** It also hardly tried the proxy fetch, which only two gets seem to have used.

**Starting actor** (promise 7; the old rules would have found it too). Three actors with no restarts, in seeds 82310,
82311 and 82314, were created 0.3 to 1.3 s into a partial partition of 38 s, and were sent to a node behind it. No
constructor ran, and that node lived throughout. Yet 15 s into the partition their calls raised `ActorDiedError`, which
is final. An actor that has started gives `ActorUnavailableError` instead, and the documents listed no such limit.
[starting-actors](../starting-actors.md) has the fix.

The bug was not new. An older excuse hid it, by letting any other fault before an actor's start excuse its death. The
same error ended four more actors in this run, after a partition or a freeze, and four after partitions in the 1,115
faults at cf583ba.

At 0bdb131, which still had the bug, a run of 72 nodes on one machine had no findings (seed 93472: 68 faults, 117,029
gets), and the 22 attacks passed. Seeds 93210-93216 and a soak (seed 93117) were stopped and not judged, because the
code had changed.

## The check of 26b37a5

These runs used one release build, with fresh seeds and the load unchanged. The local runs shared 28 cores, at a load of
about 30. **None had a finding,** by the rules as they stood or by the narrower ones for starting actors.
**[The soak that ran beside them failed](soaks.md#the-soak-of-26b37a5-failed).**

| Run | Faults | Gets | Gets from 16 owners or more | Gets through a proxy | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|---|---|
| Seeds 94100-94106, 1,050 s | 564 | 909,360 | 2,112 | 0 | 374,257 | 326,898 | 224 | none |
| Seeds 94200-94206, 1,050 s | 566 | 899,106 | 2,155 | 2 | 372,467 | 319,901 | 227 | none |
| 72 nodes on one machine, seed 94372, 800 s | 55 | 118,845 | 860 | 0 | 46,154 | 43,686 | 24 | none |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 185,661 | 1,308 | 3 | 72,946 | 67,695 | 15 | none |
| `make check-attacks` | | | | | | | | none: 22 passed |
| The test of licences | | | | | | | | none: 2 passed |

The 1,196 faults were 445 kills, 152 freezes, 276 partitions, 70 partial partitions, 159 faults of disks, 67 of clocks,
23 drains, 3 power losses that each took three nodes, and a spell of 5% packet loss. 136 lasted over 30 s. No short
pause overran 10.25 s, and the probe found no late heal. The real machines had the same plan of faults as at cf583ba.

A long partition or freeze caught ten actors before they had started, twice a partial partition. Each gave
`ActorUnavailableError` after 14 to 15 s. Of 24,238 actors 234 were reported dead, each for a cause that the new rule
allows. None with no restarts ran its constructor twice.

Everything that was not checked at cf583ba was still not checked, except that one client saw an `OutOfDiskError`. Two
failures within 30 s excused a loss 563 times. There were four more gaps.

- **Nothing checked that such an actor starts after the heal.** The load drops an actor whose first calls all fail, so
  none of the ten was called after the heal.
- The history does not say where an actor was sent. One that never started is excused by a kill of any node or worker,
  from 2 s before it was created.
- **The proxy fetch was hardly tried:** 5 of 2,112,972 gets seem to have used it. Its documented 12 s and its window of
  4 MiB were not measured.
- The real machines had no freezes, no faults of disks and no wrong clocks.

## Targeted partitions

Random faults seldom met those cases, so the check gained *targeted partitions*. After the scheduled faults, a node is
partitioned from all others but one, just when readers and new actors are ready for it. Each driver also starts actors,
and calls them until they answer. The schedule and its seeds were unchanged.

These runs used a release build of ba56482, on a shared machine. The first and the last had almost no other faults.

| Run | Targeted partitions | Gets through a proxy: with two replicas, with one | Starting actors unavailable, then answered | Findings |
|---|---|---|---|---|
| Seeds 61001-61002 | 2 | 12 (undercounted), 40 | 20 | none |
| Seeds 61100-61102, 220 s | 3 | 17 (undercounted), 60 | 32 | none |
| 72 nodes, seed 61172 | 3 | 61 (undercounted), 60 | 41 | **failed:** 3, all a reachable node called dead |

**Reachable node called dead** (promise 5). Among 72 nodes, one heard nothing from 70 others, and was not partitioned
from the last. In all three such partitions, `nodes()` on that last node said after 16.6 to 17.1 s that the first node
was dead. A driver there had an actor on the first node, which had answered 1 to 7 s before. No error was traced to it.
[local-liveness-override](../local-liveness-override.md) has the two fixes.

## The check of ed91e5d

These runs used a release build, at a load of 30 to 55 on 32 shared cores.

| Run | Faults | Targeted partitions | Gets | Gets through a proxy: with two replicas, with one | Starting actors unavailable, then answered | Findings |
|---|---|---|---|---|---|---|
| 72 nodes, seed 61172 again | 4 | 3 | 26,232 | 69, 60 | 40 | none |
| 72 nodes, seed 62272, 600 s | 40 | 3 | 108,789 | 72, 60 | 44 | none |
| Seeds 62200-62202, 420 s | 107 | 6 | 196,147 | 74, 120 | 63 | **failed:** 1, an actor sent to a silent node |

The reachable node was no longer called dead. The same seed partitioned the same three nodes. Drivers behind each
partition were told that the node was dead, and the driver that could reach it was not. The earlier history still fails
three times.

**Actor sent to a silent node** (seed 62202). A driver's node was partitioned from three of its four peers, by 0.3 s
after the recorded start. The driver created an actor at 2.80 s, and its first call raised `ActorUnavailableError` at
15.23 s, when those peers were given up on. That is after 12.4 s, where the documents imply 13 s, so the actor went to a
node that had been silent for over 2 s. The actor started behind the partition after the heal, and answered. The older
rule, which allowed 11 s, would have excused this, and the limit was not changed back.

The cause was not known then. On four nearly idle clusters, with an actor created every 0.1 s after such a partition,
the soonest error came after 13.08 s. So the bug needed the load, or a busy machine.

No run was made on real machines. Their record from 26b37a5 has no finding by the new rules, but gives those rules
nothing to judge. Targeted partitions were injected only on one machine, and only in runs of 200 s or more, so the test
suite's one minute had none.

## The check of 39d607f

| Run | Faults | Gets | Findings |
|---|---|---|---|
| 72 nodes on one machine, seed 71372, 800 s | 58 | 154,769 | **failed:** 2, both a slow proxy fetch |
| Seeds 71100-71103, 800 s | 255 | 503,517 | none |
| 72 nodes on 24 machines, with no targeted partition | 11 | 146,248 | none |
| `make check-attacks`, and the licences | | | none: 22 attacks passed |

A run of seven clusters was stopped after 2 minutes, and not judged. **So this is not a whole check.**

- **Slow proxy fetch.** One node of 72 was partitioned both ways from all but the owner's node, and two first reads took
  19.3 s, against a limit of 18 s. The bytes were right, and there was no error. In another targeted partition, five
  reads took 16.5 s, and ended 25.3 s into the partition.
- **Delayed call.** In two targeted partitions, an actor's call between the two nodes that could still reach each other
  was delayed, by 8.8 s and 4.8 s. No rule judged that.
- **Retries spent on nodes that were never reached** (once). An owner that was cut off spent every retry in that way.
  This came from an earlier run on a branch, with 72 nodes and seed 1, for 220 s.

This round listed the promises again, and found these **not covered**:

- The retry that is now waived for a node that was never reached, and the reruns of very short tasks. No rule counts
  attempts against a finite `max_retries` above 0.
- The order of calls on threaded and `async` actors, `exit_actor`, cancelling methods or generators, polls that lend
  their CPUs, and `env_vars`.
- The delay of a call between nodes that a partition does not separate.
- The 10 s for later reads, where there are two copies or several nodes on a machine.

## The check of d8765a1

These runs used one release build, with the rules, the load and the limits unchanged. The local runs shared 28 cores, at
a load of about 30 to 60. **No run had a finding.**

| Run | Faults | Targeted partitions among them | Gets | Gets through a proxy: with two replicas, with one | Waits and polls | Actor calls | Refusals | Findings |
|---|---|---|---|---|---|---|---|---|
| 72 nodes on one machine, seed 71372 again, 800 s | 52 | 4 | 153,946 | 22, 80 | 58,914 | 57,111 | 31 | none |
| Seeds 82100-82104, 800 s | 332 | 20 | 622,299 | 232, 400 | 252,356 | 223,618 | 152 | none |
| Seeds 82200-82208, 1,050 s | 755 | 45 | 1,446,645 | 536, 900 | 583,795 | 523,890 | 352 | none |
| 72 nodes on 24 one-core machines, 10 minutes | 11 | 0 | 153,861 | 0, 0 | 61,467 | 55,607 | 14 | none |
| `make check-attacks` | | | | | | | | none: 22 passed |
| The test of licences | | | | | | | | none: 2 passed |

The 1,150 faults were 382 kills, 155 freezes, 247 partitions, 63 partial partitions, 69 targeted partitions, 147 faults
of disks, 65 of clocks, 18 drains, 3 power losses that each took three nodes, and a spell of 5% packet loss. 194 lasted
over 30 s. No short pause overran 10.25 s, and the probe found no late heal. 763 starting actors were unavailable, and
then answered. The real machines had the same plan of faults as before.

The first reads through a proxy took these times.

| Targeted partition | First reads began, into the partition | The slowest took | The last ended, into the partition |
|---|---|---|---|
| 72 nodes, inwards | 8.2 s | 4.3 s | 12.5 s |
| 72 nodes, inwards | 8.5 s | 4.3 s | 12.8 s |
| 72 nodes, both ways | 4.5 s | 6.3 s | 10.8 s |
| 72 nodes, both ways | at once | 10.2 s | 10.2 s |
| Each of 65, with 5 nodes | at once | 9.9 to 10.4 s | 10.0 to 10.4 s |

Later reads took at most 0.05 s, and no read failed. At 39d607f the slowest first reads in the four targeted partitions
of that seed took 10.3, 11.0, 16.5 and 19.3 s.

- **The slow proxy fetch was not seen again, but its exact partition was not repeated.** How many faults fit in the
  800 s depends on timing, so the same seed drew other nodes for its targeted partitions. There are two kinds of slow
  case, a partition both ways with reads that begin at once or late, and each was met once. That is thin evidence for
  the fix.
- **The delayed call is still there.** In three of the four targeted partitions among 72 nodes, the call that starts the
  first reads was made 0.01 s into the partition, and they began only 4.5 to 8.5 s into it. The partition did not
  separate the caller's node from the actor's. With 5 nodes they always began within 0.2 s. No rule judges this delay,
  and we do not know its cause. The 18 s are counted from when a read begins, so they leave it out.

Everything that was not covered at cf583ba and at 39d607f was still not covered. Two failures within 30 s excused a loss
468 times. The real machines had no targeted partitions, freezes, disk faults or wrong clocks. No targeted partition
among 72 nodes cut only outgoing traffic.

While these runs were recording, four commits changed the product, and **none of these runs had them.** 5c4105f, 8e2d395
and 7fff234 are about [freed objects](faults.md#bugs-that-these-trials-found), and 3a43efa is about when a read uses the
proxy. At the last of them, 7fff234, 83,000 simulator seeds passed. So did two short runs that were not independent: 72
nodes (seed 93372, 18 faults), and five clusters of 5 (seeds 93100-93104, 87 faults). The whole check and the soak were
not repeated on that commit.
