# An id's latest life is a register, and its leader's lease is the right to run

## The problem

A tester sent `treadle submit` SIGTERM, as Airflow does at a timeout, and ran it again. Both jobs ran to the end. And a job whose node died stayed lost until
a person noticed. Both need one node, and only one, to decide to start a command, in a cluster with no head.

The first answer, which b26e5de2 holds, was a *census*: a node noted its intent, asked every running node for its records of the id, and started if it saw no
obstacle. The history drops records, so the census had to guess what a missing one meant. It came to have five kinds of notes and excuses, and each fix of one made
a bug in another: see `bugs/id-ran-again-once-the-history-was-full.md` and its neighbours. Ten lines of the known issues were left. It was in the daemon, so no simulation ran it.

## The options

| Option | Verdict |
|---|---|
| The census (b26e5de2) | Two lives overlapped for as long as a partition lasted, and an id ran again after drains, restarts or 540 other jobs. |
| Raft | Not built again. It fences no command, and a member with an empty disk forgets what it has promised. |
| A log of `Started` and `Ended` on a majority | Given up on paper. A life that ends as it is cut off races with its successor's start, and each further fact that was meant to settle that had the same race. |
| One Paxos register for each id, whose value is the latest life | **Chosen.** The life's outcome and its successor are two values for one place, so exactly one counts. |

A claim needs a strict majority, and a write only half, since those two always meet. So on two machines a job outlives the idle one, which was the reason
that the census had no lease. The price is that a retry after a *silent* loss of one of two machines waits for `treadle forget`.

A voter that has accepted a running life promises nothing to others for 12 s, and the life runs for 10 s after it asked. Its runner suspends it then, and does not kill it,
because nobody may be left to replace it.

## Who votes

The membership changes with no agreement, so this is where the mistakes were. `treadle-sim`'s `job_starts` found each of them. A seed has about 53 lives.

| Rule | Seeds that broke a promise |
|---|---|
| A node votes once it is listed while a majority runs, and loses that if another is given up on within 13 s. The simulation had to keep joins out of a partition's first 3 s. The parent of the commit "Give a new node its vote only once a majority knows of it" holds this. | 14 of 1,000 |
| A node votes once a majority has welcomed it. Until then it counts only against a quorum. Joins come at any time. | 7 of 10,000 |
| The same, with the three fixes below | 0 of 10,000 |

- Nodes with empty disks joined one that had not yet read its own, and took the cluster for new. That disk now counts as an absent node.
- A node died before its disk had the newcomer that it had welcomed, and each later ran alone. A welcome now waits for the disk.
- News that a node had left arrived without what that node had known. Facts are now only fetched, and those about nodes come last.

A later run broke one seed of 10,000. Five nodes joined four while a life's node was paused, and made a majority that had granted no lease. A welcome now passes on
the leases that bind its sender.

In the first row, a drained node was dropped from the count even by those who had not got its facts, which made two of five into half.

### Three holes in that, and what closed them

| The hole, which 6351fa91 holds | The rule now |
|---|---|
| To greet every member is quadratic, so a node in a cluster of over 16 with no ids took its vote unasked. Those that joined the smaller side of a fresh partition made it the larger. | Every node needs a majority's welcome. One *usher* greets the members for a whole batch of newcomers, and no more than 500 members a second. |
| A node that had been silent for an hour lost its vote, or was taken for absent. | Silence changes nothing. Only a death or `treadle forget` does. |
| A node that passed only heartbeats thought that it was in touch, saw the others die, and went on alone without the success that they had recorded. | To drop a dead node, it must have fetched the facts of all the dead within 12 s of their deaths, or those of a majority since. A node with an empty folder no longer stands in for the member that had its address. |

The simulator then got mute machines, stalled disks, expiry and workers. Four seeds of 10,000 failed, all with stalled disks. A welcome had waited only a second
for its disk, which later took itself for the whole cluster. So had a drain to a node with no vote. And a retry that no disk had was forgotten, so the life before it
went on. A voter's welcome and a retry now wait for the disks, and only a voter takes over from a drained node. With that, 10,000 seeds pass, and 5.6% need `forget --absent`.
A drain therefore waits for a newcomer's vote, for up to 15 s. Without that, replacing both of two nodes in quick succession could leave no voter.

Two simpler rules were given up on paper. If only a majority could drop a dead node, two machines could not retry after a plain crash, and a job would be
suspended when two of three nodes crashed. If the first id gave out the votes, the founder would be the only voter until then, and its silent loss would refuse every id.

The evidence costs each node of a cluster of up to 16 one comparison with every other in two seconds. In a larger one, only a node that holds a lease does that, and one node after a death.

A success was also reported after 15 s with no disk, and then ran again after a restart. It now waits until half of the voters have saved it, or one has and
every member knows it. To refuse every id whose end is unknown would have done too, but then each power cut would have needed a person for each running job.

## A life's workers

A worker is not its command's descendant, so the runner cannot suspend it. Its node asks the life's node each second how much of the lease is left, and its zygote stops
it, with all that it has started, when that *permit* runs out. Each question is timed by the asker, so a late answer is only worth less.

| Option | Verdict |
|---|---|
| End the tasks when the next life's news arrives (6351fa91) | They ran on wherever it did not. |
| Kill a worker whose permit has run out | Not built. Nothing may have replaced the life, and silence would kill an actor's state. |
| Suspend it, and treat it as any frozen worker | Built. A 30 s pause of the job's node then failed an actor's call in flight. |
| Suspend it, and count that as no silence | **Chosen.** |
| Let every next life wait out the lease | Not built. A retry after a crash would take 12 s and not 3.5. |
| Wait it out only if some member has not answered the claim | **Chosen.** A node ends the old life's permits as it hears of the new one. |

The price is that a failed job's workers have only what is left of the lease, at most 10 s, in which to exit.

## After a restart of all nodes

A majority of the old nodes is not enough. Nodes that are proved dead stop counting, so one node may have gone on alone, and only its disk has what it did.
So a node waits for all that it has not seen leave, as in Skeen's way to find the last process to fail. A node is back when another has read its folder after
its end, which a lock shows, or has its address. A node that died before its first write, and comes back at another address, needs `treadle forget --absent`.
That happened in 4% of the seeds, whose faults come milliseconds after starts.

Ids that the client makes up, and jobs with only retries, do not wait, since no absent node can know of them.

## What it costs

These are single runs, and three for a new id, of the `quick` profile on a busy machine of 32 cores.

| | b26e5de2, 3 nodes | Now | b26e5de2, 100 nodes | Now |
|---|---|---|---|---|
| `treadle up` | 0.22 s | 0.16 s | 1.6 s | 1.8 s |
| `submit --id NEW true` | 0.8 to 1.0 s | 0.6 to 0.8 s | 1.0 to 1.4 s | 1.0 to 1.2 s |
| An idle node's share of a core | 0.25% | 0.25% | 0.40% | 0.54% |
| An idle node's own memory | 2.5 MiB | 2.5 MiB | 2.3 MiB | 3.1 MiB |

A node first compared its facts with those at distances of 1, 2, 4 and so on in the order of ids. Each join moved most nodes' partners, and each partner cost a link.
Now they are its successors in two shuffled rings, so a join changes the partners of two others. These are single runs of `treadle up`, with the links and the CPU time by its end.

| | 100 nodes | 400 nodes |
|---|---|---|
| b26e5de2, which had no facts | 381 links, 3.1 s | 1,583 links, 35 s |
| Distances (f9cae973) | 1,462 links, 7.8 s | 16,920 links, 95 s |
| Three rings | 837 links, 5.4 s | 3,564 links, 47 s |
| Two rings, as now | 700 links, 5.8 s | 2,988 links, 45 s |

## What no design can do

**A node with an empty folder that joins no other** has the same state, to the bit, as the first node of a new cluster, which must run the id. So it runs an id that a lost
or absent disk knows. That is also the state, at the first start after an upgrade, of a node that kept no history under 9677b56d. No earlier version stored who its peers were,
so there is nobody to wait for. `test_a_node_with_an_empty_folder_that_starts_alone_is_a_new_cluster` keeps this.

**A machine that was paused as a whole** wakes the command together with the runner that must stop it, and a write that has been issued cannot be recalled. Only its receiver can refuse it.

## Lives and standbys

Each life has a record of its own, and the lives share a further id that no record has. With one record, a life that failed because it was cut off would have overwritten
its running successor. A runner gives its command 3 s to end when its node dies, and the next life waits 3.5 s for that. A pause or a cut costs 15 s.

The real `PipesRayJobClient` of dagster-ray ran an asset through `JobSubmissionClient`. It showed that we had missed `get_address`, which Ray's class inherits.
Of Airflow's operators we only read Astronomer's.
