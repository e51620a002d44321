# The journal

This journal records why Treadle is built as it is. Each entry is one decision, under the same headings: the problem and
how we knew of it, the options with their numbers and commits, the choice, our wrong guesses, and how to measure it
again. An entry describes the system as it was at the commits that it names, and says at its top if a later decision
replaced it. [Logs of runs](#logs-of-runs) keep the measurements and failures that belong to no single decision.

The folder `bugs` has one short file for each bug: how it showed, its cause, its fix, what that cost, and its test.

To add an entry, copy those headings, keep to 150 lines, and add a row below. Say so if only one design was built, if a
losing design has no commit, or if a comparison had fewer than three alternating runs. Merge a losing design with `git merge -s ours`,
so that its commit lasts. About twenty trial commits that older entries name were not merged, and no longer exist.

Start with [the main job](main-job.md), [a record for each task](record-per-task.md),
[where the second copy goes](second-copy.md) and [no head node](no-head-node.md). The
[words that the entries use](#words-that-the-entries-use) are explained at the end of this page.

## Foundations

| Entry | Decision | What settled it |
|---|---|---|
| [main-job](main-job.md) | Tune for one shuffle of 4 million futures. | Ray took 206 to 270 s for it, against 4.3 s when it was rewritten by hand. |
| [record-per-task](record-per-task.md) | Keep metadata for each task, not each object. | The driver peaks at 243 MiB, against Ray's 21 GiB. |
| [no-head-node](no-head-node.md) | No node decides for the others that a node is dead. | A gossip library accused 737 of 900 healthy nodes after a partition. |
| [forming](forming.md) | A crowd joins through sponsors, and its arrivals are gossiped in batches. | Forming 100 machines costs each 4,000 packets, against 27,700. |
| [re-entrancy](re-entrancy.md) | The core is a state machine that takes no callbacks. | No rival was built. Ray's queued callbacks each waited 5.7 s. |
| [channels](channels.md) | Exactly-once channels with flow control run end to end, above TCP. | No rival was built. |
| [readiness-batches](readiness-batches.md) | Notifications are batched as they pile up, with no timer. | 851 packets for a million results, and 0.26 ms against a timer's 10.75 ms for one. |
| [backpressure](backpressure.md) | A process may have 768 MiB of unfinished tasks. | No rival was built. 1,438,042 tasks fitted. |
| [security](security.md) | One shared key authenticates every link, and TLS is always on. | No rival was built. Encryption takes 0.18 s of a node's job. |

## Keeping data safe

| Entry | Decision | What settled it |
|---|---|---|
| [second-copy](second-copy.md) | The second replica is the shuffle's first hop. | 5.63 s on 400 nodes, against 10.2 s with a buddy replica. |
| [reader-checksums](reader-checksums.md) | The process that uses an object verifies its checksum. | No rival was built. It costs 12.5 core-seconds for 1,000 reads of 64 MiB. |
| [checksum-covers-the-id](checksum-covers-the-id.md) | A checksum also covers the object's id. | A swapped spill file was returned as the wrong object. |
| [rerun-digests](rerun-digests.md) | A recomputed result counts only if its bytes are the same. | Without the check, readers disagree in 58 of 2,000 simulated runs. |
| [rerun-nested-refs](rerun-nested-refs.md) | Lineage does not keep nested refs alive. | No rival was built. |
| [lineage-budgets](lineage-budgets.md) | Lineage has budgets, and a result gets a further copy before its task is cut. | Dropped batches filled a disk, and a job was refused at 1.6 million tasks. |
| [further-copies](further-copies.md) | A result whose rerun cannot be counted on has one more copy, and so outlasts any two machines. | Such results had only the two copies of any other. |
| [two-sound-copies](two-sound-copies.md) | What cannot surely be computed again has two copies, and a repair counts once it is read back. | Lists of the ways to come by an actor's handle had each left one out. |
| [owner-death](owner-death.md) | One process owns each record, and pending records die with it. Partly replaced. | No rival was built. |
| [resume](resume.md) | A later life of a named run adopts a result only if its call and its inputs are the same. | Adopting 10,000 maps of 10,000 returns takes 0.3 s. |
| [resume-marks](resume-marks.md) | Only the tasks that the user has marked are adopted. | Six wrong answers and 2,000 lines went with the watcher. |
| [inheritance](inheritance.md) | The driver inherits the saved objects of a dead worker. | One kill failed 14 of 17 runs before. |
| [repair-by-holders](repair-by-holders.md) | Nodes replace lost replicas without the owner. | With the driver paused, two kills lost 185 of 500 objects before, and none after. |
| [quarantine](quarantine.md) | While a lost node's work runs again, irreplaceable data keeps a copy away from it. | No pace was safe, and one of them kept a lost task waiting for 293 s beside idle nodes. |
| [chains](chains.md) | Past stages stay back to a checkpoint, which is on fixed circles of nodes. | Simulated, 25 shuffles of 427 s take 505 s with a tenth lost every 120 s, and never used to end. |
| [waves](waves.md) | Repair begins at suspicion, and a rerun stores only the stripes that were lost. | With a machine replaced every 10 s, a job of 40 s takes 45 s, and never used to end. |
| [zones](zones.md) | A node's id has its zone, and two replicas go to two zones. | With three zones a shuffle sends 1.29 times its data, and outlives a zone with no rerun. |
| [catching-up](catching-up.md) | A joining node is not ready until repairs have finished. | A rolling restart lost 436 of 500 objects before, and none after. Twenty joiners have each replica read 1.4 times. |
| [draining](draining.md) | A draining node copies its own replicas away. | Two drains beside a paused driver take 1.1 s, and used to hang. |
| [drain-deadlines](drain-deadlines.md) | A drain can have a deadline, and a node can be forgotten. | A third of the machines leave a shuffle in 4 to 7 s, and no task runs twice. |
| [transferring-tasks](transferring-tasks.md) | A drained worker gives its unstarted tasks to the driver. | Two of five kinds of endless drain now end. |
| [scaling](scaling.md) | The scaler is a client that remembers nothing that matters. | From 2 nodes to 30 within 5 s of their start-up time. |
| [scrubbing](scrubbing.md) | Replicas are verified before a planned departure, and in the background. | A drain or a rolling restart could take the last intact replica. |
| [borrow-barrier](borrow-barrier.md) | A dead process's references are released after a job-wide barrier. | 14 of 20,000 simulated runs failed before, and none after. |
| [job-history](job-history.md) | Three nodes keep the history of jobs, and any node that has a record offers it to them. | No rival was built. It adds 0.2 cores to 400 idle nodes, and listing takes 0.1 s. |
| [job-profiles](job-profiles.md) | Reports carry what an attempt used, and the driver keeps a bounded summary in the history. | No rival was built. A hot key, a slow machine, a straggler and spilling in one job are each named. |
| [submit-once](submit-once.md) | An id's latest life is a Paxos register whose leader's lease is the life's right to run. The history decides nothing. | The census that it replaced left ten known bugs. Votes that went by time failed 14 of 1,000 seeds, and greetings none of 10,000. |
| [job-endings](job-endings.md) | A submitted job ends with its last process, and fails if it leaves a file in a copy of its folder. | Four rounds of guessing from `/proc` left two silent losses. |
| [debts](debts.md) | A worker ends as a Python program before its job does, and the driver keeps its last word on what would be lost with it. | Guesses about pools, threads and files left ten silent losses. |
| [actor-endings](actor-endings.md) | Siblings run their hooks in turn and stay, and a last call that may be lost fails its job. | Five rounds of guessing who calls whom left three silent losses. |

## Detecting and surviving failures

| Entry | Decision | What settled it |
|---|---|---|
| [timeouts](timeouts.md) | Suspect at 2 s, give up at 15 s, tell waiters by 20 s, delete after an hour. | They follow from a harmless pause of 10 s and a promise of 30 s. |
| [failure-detector](failure-detector.md) | There is one failure detector, between nodes. | False suspicions on a starved machine fell from up to 326 to at most 1. |
| [local-liveness-override](local-liveness-override.md) | A node believes its own evidence over gossip, and tells nobody else. Replaced. | Refuting the gossip failed tasks on three other nodes after 15.6 s. |
| [one-attempt](one-attempt.md) | A task is started again only once it is given up on, unless it is idempotent. | A pause of 4 s counted six tasks as nine. |
| [silence-never-kills](silence-never-kills.md) | Only proof of death, or an hour, deletes anything. | One dropped connection ended a healthy job after 10 s. |
| [driver-failover](driver-failover.md) | A driver tries one node of each machine in turn. | With five nodes on a dead machine, a driver never moved. |
| [slow-driver-links](slow-driver-links.md) | Bytes that are still arriving count as a sign of life. | A put of 4 MiB at 8 Mbit/s never finished, and now takes about 9 s. |
| [one-deadline](one-deadline.md) | A waiter is told 20 s after its source was last good. | 8 s of detection and 22 s of rerun missed the promise of 30 s. |
| [chained-silences](chained-silences.md) | A move, a pause or a hand-off does not restart a deadline. | Staged waiters were told after up to 34.5 s. |
| [read-deadlines](read-deadlines.md) | A deadline belongs to the obstacle, not to each waiter. Replaced. | Queued tasks were told after 18.3 s, and not up to 58.1 s. |
| [watching-effects](watching-effects.md) | Replaced by resume-marks: a seccomp filter told whether an attempt changed a file. | It has 0.2% of the main job's CPU time. |
| [early-backups](early-backups.md) | A backup that can have no effects is still not safe by default. | 10 of 10 such backups returned half of a file. |
| [patience](patience.md) | A job may ask its waiters to sit out errors that are not final. | Losing two machines of 30 ended a plain script. |
| [transient-losses](transient-losses.md) | A loss that may be temporary is never a task's result. | A job survives a driver's pause of 60 s. One of 20 s used to fail it. |
| [final-losses](final-losses.md) | A loss is final only when every node has reported. | The alternative gave a false final error in the simulator. |
| [transfer-progress](transfer-progress.md) | TCP's own counters show which links lose packets. | A lossy node that does not host the driver adds 1.5 to 3.6 s to a job. It used to stall one for over 90 s. |
| [slow-machines](slow-machines.md) | A node tests its own speed, and slow transfers are hedged. | A slow node adds 2.8 s to a job, against 12.3 s. |
| [disk-monitor](disk-monitor.md) | One monitor judges a disk by its progress. | The old allowance passed 30 s with over 240 MiB of I/O outstanding. |
| [actor-leases](actor-leases.md) | An actor runs under a lease of 13 s from its owner. | Without it, the simulator finds two live instances of an actor. |
| [starting-actors](starting-actors.md) | An actor that is starting on a silent node waits for that node. | Starting it elsewhere ran a constructor twice in 7 of 10,000 simulated runs. |

## Networking

| Entry | Decision | What settled it |
|---|---|---|
| [relays](relays.md) | Beyond 64 nodes, messages to far nodes go through a relay. | A driver's node has 127 heartbeat peers, and not 3,999. |
| [relayed-small-reads](relayed-small-reads.md) | Reads under 1 MiB go through relays too. | A job that failed with 45% of each core taken ends in 40 to 54 s. |
| [probe-throttling](probe-throttling.md) | Probes between processes are throttled. Replaced. | A starved job failed three times before, and ended in 38 to 43 s after. |
| [extra-replica](extra-replica.md) | Behind a partial partition, an owner moves the task or adds a replica. Replaced. | A simulated job that failed after 18 s ends in 8.5 s. |
| [proxy-fetch](proxy-fetch.md) | A reader that reaches no holder fetches through the owner's node. Replaced. | Reads that failed now take 10.3 to 11.0 s. |
| [routing-around-partitions](routing-around-partitions.md) | One router carries all traffic round a partial partition. | None of 2,000 simulated partitions gives an error, against 313. A first read takes 3 s, and not 10 s. |
| [packets-for-each-stripe](packets-for-each-stripe.md) | A push's reply carries its acknowledgement, and one node of a pair pings. | 15% fewer TCP packets, and 31% fewer heartbeats. |
| [bulk-connection](bulk-connection.md) | Large payloads have their own connection and thread. | Small tasks' p99 fell from 139 to 78 ms. |
| [few-acknowledgements](few-acknowledgements.md) | A tunnelled link reads each burst whole. | 4.8 acknowledgements a MiB, against 10. |
| [tls-records](tls-records.md) | After the handshake, a node encrypts its own TLS records. | Four copies of each byte are gone. |
| [strands](strands.md) | A fast bulk link grows further connections. | Two nodes of 16 cores move data 4.4 to 4.8 times as fast. |
| [byte-credit](byte-credit.md) | Reads are served under a budget of bytes. | A node that serves 2.7 GB peaks at 58 MiB, against 2,604 MiB. |
| [link-payload-cache](link-payload-cache.md) | A function or an input list crosses each link once. | The driver's node sends 21 to 23 MB, against 268 MB. |
| [drivers-machine](drivers-machine.md) | A busy driver's packets share writes, and its node gets no work. | 1,423 writes against 3,518, in the simulator. |

## Scheduling

| Entry | Decision | What settled it |
|---|---|---|
| [placement](placement.md) | Owners push tasks to nodes, and nodes do not pull them. | Tasks of 1 ms take 1.55 times the ideal, against 1.98. |
| [column-affinity](column-affinity.md) | Readers stay in the grid column that has their inputs. | Nodes had 175 peers where the grid needs about 46. |
| [fan-out-limit](fan-out-limit.md) | Very short tasks go to only as many nodes as their owner can feed. | The owner sends 13,692 packets, against 93,499. |
| [warm-worker-affinity](warm-worker-affinity.md) | Occasional short tasks stay on their driver's node. Partly replaced. | Their p99 beside one job was 88 ms, against 287 to 375 ms on earlier machines. |
| [fair-shares](fair-shares.md) | The job that uses the fewest CPUs on a node goes first. | No rival was built. A job beside a flood is 2.05 times slower than alone. |
| [user-shares](user-shares.md) | Users go first, then jobs by priority, and ties by CPU time. | A small graph beside twenty shuffles takes 1.05 s, against 8.5. |
| [idle-actors](idle-actors.md) | The idle actors of a user who is over their share lend their CPUs. | No rival was built. Two more users' pools start beside a full one. |
| [out-of-memory](out-of-memory.md) | A node kills one task before the kernel does, and retries it alone. | No rival was built. A leaking task is killed once and not four times. |
| [memory-brake](memory-brake.md) | A thread pauses growing workers when memory is nearly gone. | In the same rounds the kernel killed 1 worker, where it had killed 66. |
| [extra-slots](extra-slots.md) | A node has a fixed pool of slots beyond its CPUs. | Forty jobs run 10 long tasks on 8 CPUs, against 26. |
| [exclusive-resources](exclusive-resources.md) | A GPU or a custom resource is never lent. A holder that can be replaced is killed for it. | With lending, two processes had one GPU in three known ways. |
| [placement-groups](placement-groups.md) | A group's creator reserves its bundles in rounds, and groups wait only for their juniors. | One round trip to reserve, and no head node. |
| [reservations](reservations.md) | A large task reserves CPUs as they come free. | No rival was built. Such a task used to starve. |
| [node-sets](node-sets.md) | Many jobs that start together divide the cluster. Partly replaced. | The median of ten jobs takes 20 to 23 s, against 16 s on separate clusters. |
| [background-packets](background-packets.md) | A node with many peers pings only its neighbours, and those that are overdue or in doubt. | 69 background packets a second, against 445. |
| [witnesses](witnesses.md) | A node of a large cluster accuses only its few wards, and a wave starts a roll call of three. | Overloaded nodes among 120 cause 86 listings a minute, against 729. |
| [wide-stages](wide-stages.md) | A stage keeps to few links: its own home, or the grid beyond 128 nodes. | A machine of 400 sends 85 MiB/s, against 16 to 22. |
| [large-stages](large-stages.md) | Stages of 32 GiB or more get disjoint homes by their sizes, beneath the small jobs. | The heavy night took 152 s, and did not finish with every stage on all nodes. |
| [driver-of-a-large-stage](driver-of-a-large-stage.md) | A wide stage's replicas are reported by turns, and only a node that gets worse has every record examined. | The driver stays at a tenth of its core, where it rose to a third and more. |
| [stage-maps](stage-maps.md) | The owner maps each stage's indices to nodes, from its first results. | The quarter night sends 1.02 times its data, against 1.9. |
| [outboxes](outboxes.md) | A node sends its stripes in batches, from one outbox for each sink, and does not wait for its slowest. | A quarter fewer packets, and a third of the small ones. |
| [stragglers](stragglers.md) | A late node's readers are shared out, and read from the makers. | In a model, a machine that slows to a tenth adds 5 s to a job, against 56 s. |
| [dear-readers](dear-readers.md) | A reader that is dear to move waits for a suspect node. | False suspicions spread one job's readers over 329 nodes. |
| [sharing-by-size](sharing-by-size.md) | Jobs keep their nodes while others come and go, and far larger jobs yield. | In a model, mixed jobs take 7.6 s, against 9.0 with least remaining work first. |

## Memory and disk

| Entry | Decision | What settled it |
|---|---|---|
| [store-memory](store-memory.md) | Buffers come from a pool of small pages. | Fresh huge pages fill at 0.45 GiB/s, against 2.7 GiB/s. |
| [shared-memory-files](shared-memory-files.md) | Large values live in memory files, which are reused. | 4,040 MiB/s, against 2,380 MiB/s. |
| [shared-memory-arena](shared-memory-arena.md) | Small values reach workers through reused shared memory. | The kernel takes 8.3 core-seconds of a job, against 21.3. |
| [spill-folders](spill-folders.md) | A node spills to a disk, and files in memory count as memory. | On a tmpfs the kernel killed the node in five runs of five. |
| [spilling](spilling.md) | A store spills from 80% full, and delays its acknowledgements. | No rival was built. 6 GiB passed through 2 GiB of stores in 9.6 s. |
| [merged-runs](merged-runs.md) | Spilled stripes are merged by index, and read in bands. | A shuffle reads its data about once, in reads of hundreds of KiB. |
| [spills-without-copies](spills-without-copies.md) | Backups go to the disk as they lie, and readers get slices of their bands. | The I/O threads use 43% less CPU. |
| [trimmed-runs](trimmed-runs.md) | Freed pieces become holes in their runs, as a stage's readers finish. | A chain of shuffles takes 2.1 times one stage on the disks, against 3.9. |
| [disk-shares](disk-shares.md) | A job may hold fifteen times the room that it leaves on a node. | No rival was built. A second job finds room beside one that has been refused. |
| [admission-by-room](admission-by-room.md) | A stage starts only when its bytes will fit, and all jobs but the largest keep to half of the room. | Eight jobs on a cluster that holds three all finish, in 0.75 to 1.3 times what they take with room for all. |
| [allowance-of-room](allowance-of-room.md) | A job that waits for room may really hold an eighth to a third of it before it is refused. | Five jobs that an estimate refused or starved all finish. |
| [metadata](metadata.md) | Metadata is kept in compact trees, and shares a budget with the replicas in memory. | A small result costs a node 150 bytes and not 700. |
| [streamed-inputs](streamed-inputs.md) | The node hands a task its streamed inputs in batches. | A worker of 101 MiB reads 6 GiB, at no more for each byte than plain arguments. |
| [list-readers](list-readers.md) | Tasks with long lists of pending refs wait at their owner, and a list is read ahead. | 14 s with 2 workers a CPU, against over 100 s with 70. |
| [out-of-core-sort](out-of-core-sort.md) | A ready task goes before those that were submitted after it. | A sort's files peak at 0.8 times its data, against 1.7. |
| [inputs-held-once](inputs-held-once.md) | A worker frees the buffers of its inputs while it decodes them. | 381 MiB of inputs take 395 to 439 MiB, against 762 to 777. |
| [one-memory-budget](one-memory-budget.md) | The store spills before a worker is killed, and tasks are admitted by their real inputs. | A reducer that needs over half of its machine runs, with nothing killed. |
| [warm-store](warm-store.md) | A node that has a machine to itself obtains its store's pages while it is idle. | A node's CPU time for a first job fell from 1.55 to 0.99 s. |
| [deposits](deposits.md) | Outputs and inputs of any size cross a few reused pages. | Maps of 64 MB cost 7.8 CPU seconds, against 13.7. |
| [fresh-pages](fresh-pages.md) | Backup replicas spill early, and freed pages are kept for 7 s. | A node's CPU time for a job fell from 5.31 to 4.38 s. |
| [saturated-machines](saturated-machines.md) | A slow machine keeps its readers and makes fewer results. Short tasks stay with warm workers. | A job on ten one-core machines fell from 20.9 to 16 s. |
| [pending-task-size](pending-task-size.md) | Pending tasks share or defer their input lists. | 371 bytes for a task, and 451 against 627 with arguments. |
| [tombstones](tombstones.md) | A dead process costs one bit, and dead drivers are never forgotten. | About 2,000 names fit in 66 slots. |
| [thread-stacks](thread-stacks.md) | Threads that come in bursts get stacks of 16 MiB. | 12 stacks remain after a burst, against 26 and 29. |

## The cost of a task

| Entry | Decision | What settled it |
|---|---|---|
| [lazy-refs](lazy-refs.md) | A call with over 3,000 returns makes its refs on demand. | At 10,000 squared the driver peaks at 46 MiB, against 3,907. |
| [object-refs](object-refs.md) | Refs are hidden from Python's garbage collector. | 4 million refs take 0.40 s to make, against 3.02 s. |
| [submission-queue](submission-queue.md) | Submitting a task does not take the owner's lock. | At least 272,000 tasks a second, against at most 178,000. |
| [node-task-table](node-task-table.md) | A node's table of tasks is laid out for the CPU cache. | The node's CPU time fell from at least 1.78 s to at most 1.14 s. |
| [pinning-long-lists](pinning-long-lists.md) | A long list of refs pins whole records. | The driver's CPU time fell from 3.7 to 2.2 s. |
| [shuffle-of-puts](shuffle-of-puts.md) | Small puts share blocks and long runs, and equal lists of refs share pins. | The form still takes 2.1 to 2.3 times as long as the plain one, against a limit of 1.4. |
| [waiting-one-at-a-time](waiting-one-at-a-time.md) | `wait` checks only what is new in its list. | A loop over 100,000 refs takes 2.7 times as long as copying its lists, against 28. |
| [short-shuffles](short-shuffles.md) | A round of a short shuffle waits for the driver and for each piece's CPU time, and for no timer. | Not cured: a reducer with an input of its own doubles the driver's time. |
| [inbound-priority](inbound-priority.md) | Reads overtake an owner's backlog of messages. | Small gets take about 180 ms in a flood, and used to take seconds. |
| [spin-before-sleep](spin-before-sleep.md) | A waiter spins for 250 µs when cores are idle. | 8,740 round trips a second, against 4,370. |
| [parallel-gather](parallel-gather.md) | Inputs are gathered on I/O threads, outside the event loop. | The job takes 2.7 s on one node, against 3.6 s. |

## Python

| Entry | Decision | What settled it |
|---|---|---|
| [zygote](zygote.md) | Workers are forked from a process that has one thread. | No rival was built. 835 actors start in a second, against Ray's 32. |
| [changed-classes](changed-classes.md) | A task carries what its submitter has changed in a class, and an unfinished class raises. | No copy of a class brings back an old attribute. |
| [module-editions](module-editions.md) | A task runs the code that its driver had loaded when it was submitted. | A batch after a reload gives one answer, where it gave two. |
| [preloading](preloading.md) | A node imports pyarrow and pandas once. | A later job starts in 0.03 s, against 0.54 s. |
| [package-environments](package-environments.md) | A worker with no slot installs a job's packages. | When the first task installed them, it held a CPU and could not be cancelled. |
| [kept-files](kept-files.md) | A node deletes only what it has unpacked, and keeps what a job wrote. | Four silent losses ended without a wider watch. |
| [job-copies](job-copies.md) | Each job has its own copy of its archives and its packages. | With one shared copy, a job read what another had written. A repeated job starts 0.2 to 0.6 s later. |
| [worker-output](worker-output.md) | A worker reads its own output pipes. | No rival was built. An empty task takes 10.6 µs, against 10.5 µs. |
| [function-ids](function-ids.md) | A function's id includes a digest of its pickle. | A mutual recursion takes 1.0 s, against 9.4 s with the first version. |
| [captured-refs](captured-refs.md) | A cached function's refs give up their counts between its tasks. | State lasts, and a batch of calls takes 12 to 15 µs each, against 37 to 49 µs. |
| [classes-in-results](classes-in-results.md) | A rerun is told its classes' ids, and a result has its function's copy of each class. | Results with a subtask's class, or with several of a script's, are recomputed. |
| [actor-call-order](actor-call-order.md) | Only a call that waits for an input may be overtaken. | An async actor deadlocked. |
| [pickling](pickling.md) | Picklers are reused, and a script's class is pickled once. | A dataclass takes 14 to 15 µs to return, against 119 to 169 µs. |
| [partitioned-tables](partitioned-tables.md) | `treadle.tables` hashes keys by value, and cuts and merges tables with no Python object for each piece. | A shuffle of TPC-H rows costs 1.0 to 1.2 times its floor on four cores. |
| [partitions](partitions.md) | `Partitions` joins, groups and sorts by the real sizes of pieces, and leaves each last step to the next operation. | A skewed pipeline takes four lines, against 29. |
| [tables](tables.md) | Tables are stored in a canonical columnar form. | The job with pandas takes 27.4 s, against 97 s. |
| [tables-in-groups](tables-in-groups.md) | A task exports its small tables in groups. Importing them so was undone. | A worker spends 23 µs on an Arrow piece, against 30. |
| [packed-tables](packed-tables.md) | A table under 1 MiB stores only the bytes that vary, and codes its strings. | TPC-H's rows shrink 4.5 times, against 3.4 with zstd. |
| [small-task-cost](small-task-cost.md) | A small task's path is trimmed, and its system calls are counted. | Ready gets are as quick as in 0.1.0, and tasks about a tenth slower. |
| [slack-in-counts](slack-in-counts.md) | Alarms, memory samples and small spills make fewer system calls. | A piece costs 0.30 calls for 0.32, and 0.35 for 0.41 if it is spilled. |
| [workers-allocator](workers-allocator.md) | Small C++ objects come from mimalloc. | An Arrow job's workers take a tenth less time. |
| [pool-snapshot](pool-snapshot.md) | A pool takes a snapshot of its script, and the driver judges what has changed since. | A `map` that uses a global of 200 MB takes 0.1 to 0.2 s, against 2 s. |
| [queue-ledgers](queue-ledgers.md) | A queue stages its puts, and all attempts at a task read one log. | No put is compared with another, and no attempt is claimed or refused. |
| [pool-compares-modules](pool-compares-modules.md) | A pool imports the program's modules afresh, and raises if they differ. | The mirror gave answers that neither `fork` nor `spawn` gives. |
| [pool-set-ups](pool-set-ups.md) | A pool runs a guarded script's set-ups of libraries again, and refuses a record of one that it lacks. | No process can see or copy all of a library's state. |
| [draws-that-cannot-be-checked](draws-that-cannot-be-checked.md) | Whoever runs a Dask graph owns the record of draws, and a lost record refuses. | The workers' record came back empty, and let draws repeat. |
| [unlike-blocks](unlike-blocks.md) | Ray Data's maps are left whole, and keys whose types would part a group are refused. | Divided maps turned three groups into six. |
| [pool-on-actors](pool-on-actors.md) | `multiprocessing.Pool` runs on actors that share one queue. | Tasks cost an eighth as much for each chunk, but cannot keep a pool's promises about its processes. |
| [markers](markers.md) | A commit that does not finish leaves a marker, and nothing is repaired. | With repair, a woken writer left 119 of 60 rows. |
| [sent-targets](sent-targets.md) | Dask's `store` runs every call on a node, and a Zarr store knows its sender's folder. | A task read 8 where the driver had 56. |
| [writers](writers.md) | Workers stage the libraries' output, and tasks commit it in a way that is safe to repeat. | Daft's write went from 15 s to 3.6, about Ray's time. |
| [rays-libraries](rays-libraries.md) | Ray's libraries are loaded from its wheel, and run on our core. | Ray Data runs unchanged, and survives the loss of a node. |
| [dask](dask.md) | A Dask shuffle uses tasks with many returns. | TPC-H runs 3.5 times as fast as on `dask.distributed`. |
| [dask-exchanges](dask-exchanges.md) | Dask's shuffles and rechunks use the table exchange, and siblings are pickled once. | The driver does 2.5 times less work, and a rechunk is bound by its codec. |

## Testing

| Entry | Decision | What settled it |
|---|---|---|
| [simulator](simulator.md) | A deterministic simulator runs the real state machines. | It finds all seven planted bugs within 2,000 seeds. |
| [simulator-budget](simulator-budget.md) | Waiting has its own budget of events, earned each second. | It catches a planted burst in 7 of 8 seeds, against none. |
| [scaled-thresholds](scaled-thresholds.md) | Each of the simulator's seeds draws a scale for the size thresholds. | No value was large enough to take a bulk path. |
| [strict-simulator](strict-simulator.md) | The simulator judges an error by what really happened. | The old core fails 618 of 5,000 seeds, and the new one 3. |
| [strict-check](strict-check.md) | The black-box check allows only the promised exceptions. | One loose excuse had been used 468 times in a run that passed. |
| [unlisted-excuses](unlisted-excuses.md) | Every excuse that the promises do not list is removed. | Six of them had hidden bugs. |
| [lanes](lanes.md) | Each test has cores, memory and namespaces of its own, and CI's phases run in turn. | Four full runs in a row had failed side by side. |
| [ci-side-by-side](ci-side-by-side.md) | CI's stages share the machine under one lock, and cost is checked by counts. | The Python tests passed with 28 at once, in 6.6 minutes. |

## The code

| Entry | Decision | What settled it |
|---|---|---|
| [node-components](node-components.md) | The node is a stack of components with private state, joined by typed events. | No rival was built. The main job took 3.49 times its floor, against 3.60 before. |
| [owner-components](owner-components.md) | The owner is a stack of components too, and calls down to one table of records directly. | No rival was built. The main job took 3.21 s, against 3.20 s before. |
| [libraries](libraries.md) | Three libraries replace code of ours, and the other candidates were refused. | `file-rotate` panics when an old log is deleted, and `parking_lot` hung 3 of 232 forked children. |
| [portable-wheel](portable-wheel.md) | One wheel is linked against conda-forge's old glibc. | A library that Zig had linked crashed when a thread exited through it. |
| [profile-guided-wheel](profile-guided-wheel.md) | The wheel is not yet optimised by a profile. | That runs a sixth more tasks, but either outgrows the limit on size or slows untrained code. |

## Logs of runs

| Log | What it holds |
|---|---|
| [final-speed](runs/final-speed.md) | The main job, everyday operations and tables against b26e5de2 and Ray, with each limit of speed. Most are missed. |
| [where-the-time-goes](runs/where-the-time-goes.md) | The heavy night on 400 machines: its limit, its phases, what the machines did, and why the last were last. |
| [nights-with-profiles](runs/nights-with-profiles.md) | The heavy and stormy nights on 400 machines, with a profile of each machine. |
| [check-of-0.3.0](runs/check-of-0.3.0.md) | The last checks of 0.3.0, which were not clean. |
| [rules-for-guesses](runs/rules-for-guesses.md) | What the rules for values, endings, writers and ids cost, and what records under faults showed. |
| [refuges-and-further-copies](runs/refuges-and-further-copies.md) | Records under faults, the main job on 1 to 70 nodes, and what refuges and further copies missed. |
| [main-job-speed](runs/main-job-speed.md) | The main job's times at each stage. A hundred times Ray's speed was missed, at 63 to 73 times. |
| [everyday-operations](runs/everyday-operations.md) | Rates of tasks, calls, puts and gets, against Ray's on the same machine. |
| [other-shapes](runs/other-shapes.md) | Thirteen jobs that are unlike the main one. |
| [footprint](runs/footprint.md) | Memory, disk and processes, against their limits. |
| [scale](runs/scale.md) | What broke on 40, 100 and 400 machines, and on 10,000 simulated nodes. |
| [storms](runs/storms.md) | A million waits, 50,000 readers of one object, and other overloads. |
| [faults](runs/faults.md) | What each fault costs the main job, and the bugs that those trials found. |
| [black-box-check](runs/black-box-check.md) | Every run of the fault-injection check up to 2f282e7, and every finding. |
| [promises](runs/promises.md) | The fixed list of everything that was promised at a92818d, and which promises were broken. |
| [stricter-check](runs/stricter-check.md) | What the fault-injection check finds with fewer excuses and a wider load. |
| [check-after-the-fixes](runs/check-after-the-fixes.md) | 1.4 million requests and 241 faults after the fixes, and the five bugs that they found. |
| [check-of-clocks-and-silences](runs/check-of-clocks-and-silences.md) | The check without its last excuses, wrong clocks, silences of hours, and the bugs that they showed. |
| [check-after-the-review](runs/check-after-the-review.md) | Both checkers at db45d5c2, the three bugs that they showed, and a review of the simulator's oracle. |
| [check-by-testers](runs/check-by-testers.md) | Both checkers and directed cases at a090b6d7, the twelve bugs that they showed, and which have been fixed. |
| [check-of-the-core](runs/check-of-the-core.md) | Both checkers at 836a6883 and later, the four bugs that they and directed cases showed, and the rows of the list that had been left out. |
| [last-checks](runs/last-checks.md) | Both checkers, the soak and the storms before and after the last fix, and the leads that are left. |
| [check-of-the-rules](runs/check-of-the-rules.md) | Both checkers and the simulator on the rules of 0.2.0, what the documents now promise, and what each flag came from. |
| [check-of-the-shuffles](runs/check-of-the-shuffles.md) | The same after stage maps, streams and trimmed runs, with chains of shuffles under faults. |
| [check-of-waves-and-resuming](runs/check-of-waves-and-resuming.md) | The same after zones, patience, resuming and placement groups, with a review of the checkers' new rules. |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | The main job is no slower after the fixes in `bugs`, but a shuffle of pandas frames is. |
| [test-reviews](runs/test-reviews.md) | Independent reviews of the tests and rules that were changed after they failed. |
| [review-since-b26e5de2](runs/review-since-b26e5de2.md) | What the promises, checkers and fault tests came to accept after b26e5de2, what was undone, and why the rest stands. |
| [tests-that-fail-by-chance](runs/tests-that-fail-by-chance.md) | Repeated runs of tests that had failed once, and two runs of the check. |
| [simulator-searches](runs/simulator-searches.md) | The searches of the simulator, and the bugs that they found. |
| [soaks](runs/soaks.md) | Runs of up to an hour that look for leaks. |
| [attacks](runs/attacks.md) | 22 attacks by someone who does not have the key. |
| [repeated-attempts](runs/repeated-attempts.md) | A tester's attempts to make a task run twice, and a review of the tests that the rule changed. |
| [versions-and-wheel](runs/versions-and-wheel.md) | What a real older build and a newer one tell each other, and the size of the wheel. |
| [queue-pool-and-lazy-refs](runs/queue-pool-and-lazy-refs.md) | A tester's attempts to break the queue's logs, the pool's snapshot and a wide call's refs. |
| [carried-values](runs/carried-values.md) | Attacks on captured refs, large exceptions, the state that values keep and Dask's settings, and the time to pickle a result. |
| [memory-disk-and-lineage-limits](runs/memory-disk-and-lineage-limits.md) | Attacks on the brake, the quarantine, kept arguments, the disk's reserve, shared spill files and runs. |
| [spilled-runs-and-streamed-inputs](runs/spilled-runs-and-streamed-inputs.md) | Faults under spilled shuffles and long lists of inputs, and what upkeep reads from runs. |
| [jobs-and-endings](runs/jobs-and-endings.md) | A tester's attempts to break submitted jobs, relative paths and the endings of actors. |
| [tables-and-shuffles](runs/tables-and-shuffles.md) | Small tables, `treadle.tables` and Dask's exchanges, on three sets of library releases. |
| [writers-and-streams](runs/writers-and-streams.md) | A tester's attempts to break the libraries' writers, streams, list readers and the generator's window. |
| [resumed-runs](runs/resumed-runs.md) | A tester's attempts to get a mixture from a resumed run, to start a job twice, and to mislead the profile. |
| [against-ray](runs/against-ray.md) | Unusual programs that gave different answers on Treadle and on Ray. |
| [trimmed-runs-and-several-disks](runs/trimmed-runs-and-several-disks.md) | Holes, early release, disk shares and one bad disk of several, under faults. |
| [deposits-and-kept-memory](runs/deposits-and-kept-memory.md) | A tester's attempts on deposits, kept heaps and the warm store. |
| [shares-and-stages](runs/shares-and-stages.md) | A tester's attempts to break shares by user, futures and stage maps. |
| [drains-and-scaling](runs/drains-and-scaling.md) | A tester's pass over deadlines, transferred tasks, `forget` and the scaler. |
| [store-baselines](runs/store-baselines.md) | Out-of-core shuffles, the main job and everyday operations against 0.1.0, on a quiet machine. |
| [shuffles-on-32-cores](runs/shuffles-on-32-cores.md) | The main job, tables and everyday operations against 0.1.0 and Ray, after stage maps and packed tables. |
| [quarter-night](runs/quarter-night.md) | The quarter night, the equal night and single jobs on 100 real machines, with profiles. |
| [check-of-the-groups](runs/check-of-the-groups.md) | An independent check of exclusive resources, placement groups, Tune and Train. |
| [heavy-night](runs/heavy-night.md) | The heavy night and the equal night on 400 real machines, and waves of lost machines. |
| [scaled-night](runs/scaled-night.md) | Heartbeats and a wave of lost machines, on small machines that one machine stands in for. |
| [ray-data](runs/ray-data.md) | Ray Data under kills, its writers and strategies, and Modin and Daft beside each release of Ray. |
| [waves-and-patience](runs/waves-and-patience.md) | Restored stripes, early repair, kept stages, zones and patient waiters under faults. |

## The hunt for bugs after 9677b56d

| Entry | What it has |
|---|---|
| [promises-at-9677b56d](runs/promises-at-9677b56d.md) | Every promise, with the id by which the scripts of bugs name it. |
| [known-bugs-at-9677b56d](runs/known-bugs-at-9677b56d.md) | The bugs that were known at that commit and had no script, each with an id. |
| [first-pass-of-fixes](runs/first-pass-of-fixes.md) | What was fixed first, what independent tests then found, which tests changed, and the costs. |
| [second-pass-of-fixes](runs/second-pass-of-fixes.md) | Finds in the store and the operator's tools, the fixes that were undone, which tests changed, and the costs. |
| [third-pass-of-fixes](runs/third-pass-of-fixes.md) | Finds in values, backups and upgrades, the heartbeats, which tests changed, and the costs. |
| [fourth-pass-of-fixes](runs/fourth-pass-of-fixes.md) | Finds in classes, Dask and ids, which tests changed, and the costs. |
| [fifth-pass-of-fixes](runs/fifth-pass-of-fixes.md) | Finds in commits, classes, ids and the ends of actors, the fixes that were undone, and the costs. |
| [unreleased-work](unreleased-work.md) | What became of commit 7be861fa, whose features were not released. |

These entries are about that unreleased commit: [detached-actors](detached-actors.md),
[publishing](publishing.md),
[registry](registry.md),
[stormy-night](stormy-night.md),
[table-shapes](table-shapes.md),
[detached-actors-tested](runs/detached-actors-tested.md),
[exits-grids-and-acknowledgements](runs/exits-grids-and-acknowledgements.md),
[final-check](runs/final-check.md),
[fixing-what-the-check-found](runs/fixing-what-the-check-found.md),
[interfaces](runs/interfaces.md),
[last-losses](runs/last-losses.md),
[published-results](runs/published-results.md),
[registry-and-tables](runs/registry-and-tables.md).

## Words that the entries use

The [glossary](../docs/glossary.md) defines the words of the design. This table adds those of the measurements.

| Word | Meaning |
|---|---|
| The main job | `bench/shuffle.py`: 2,000 maps each hand a *piece* of about 2 KiB to each of 2,000 reducers. "700 x 700" is a smaller size. |
| The shuffle of puts | The main job with `--form puts`, in which each map stores its pieces with `put` and returns their refs. |
| Floor | The time that a job's own Python takes on all cores with no runtime. On several machines it includes a bare exchange of the bytes. |
| Limit | A target that the project set for a measurement. Each entry states its limits beside the figures. |
| Load | The load average of a machine that other work was also using. |
| Node, worker, driver | A node is the daemon that stores objects and runs tasks in worker processes. The driver is the user's program. |
| Owner, record | The process that creates a future is its owner. A record is the owner's metadata for all the results of one task. |
| Borrower, lender | A borrower has a ref that another process owns, and registers that reference with the owner. A lender is the process that passed the ref on. |
| Holder, replica | A holder is a node that stores a replica, or copy, of an object. |
| Segment, stripe | A segment is one buffer with all of a task's results. A stripe is a range of them that is replicated to one node. |
| Grid, row, column | Nodes are laid out in a square. A node sends stripes along its row, and a reader fetches from its column. |
| Waiter | A `get`, a `wait`, a queued task or an actor's call that needs an object. |
| Suspect, given up on | The failure detector's conclusions after 2 to 8 s and after 15 s of silence. |
| Partial partition | Some pairs of nodes cannot reach each other, while other nodes reach both sides. |
| Link, heal | A link is a connection between two processes. A partition *heals* when the network works again. |
| Tick | One firing of a node's or an owner's timer, which happens every 250 ms. |
| `quick` build | The Cargo profile for development, which is optimised less than a release build. |
| Seed | The number that decides everything in one run of the simulator. It replays only at the same commit. |
| Excuse | A rule by which a checker accepts an error as one that the [promises](../docs/promises.md) allow. |
| Promise 1 to 7 | The numbered promises in [docs/promises.md](../docs/promises.md). |
