# Silence never kills

## The problem

Three timers used to turn silence into death, and each could end a healthy job.

| What happened | What followed at 2f282e7 | The test that shows it |
|---|---|---|
| A TCP forwarder dropped a driver's connection once, or the link was reset and the driver could not call for 12 s. | Its node took the closed link as proof after 10 s, ended the job and emptied every store. | `tests/test_driver_failover.py` |
| One node was cut off for over an hour. | It declared the driver dead and deleted its copies, and after the heal it told everyone that the driver was gone. | `crates/treadle-sim/tests/long_silences.rs` |
| A driver and its node were cut off together for over an hour. | The other nodes deleted the job's copies. | The same file. |
| A machine vanished. | Its nodes stayed in the membership for ever. | The same file. |

An audit reproduced the first, and read the others in the code. All of these tests fail on 2f282e7.

## The rule

Only proof is death: a process's own node sees it exit, a driver says goodbye, or another node has taken over an address.
A closed link is silence. The failure detector never returns `Dead`.

That leaves the question of when to free what a silent party holds. `node/cluster/expiry.rs` answers it.

- **A node** that has been silent for an hour to the larger side of the cluster is listed as expired. It leaves the grid
  and `status`, and an hour later nobody dials it. Nothing is deleted and its channels are kept, so it rejoins if it returns.
- **A driver** that has been given up on is listed as silent. Its job gives up its claim on CPUs, and its objects are the
  first to spill. The job ends after an hour in which every node that the driver could be attached to was either running
  or proved dead.
- **A borrower** that has been silent for an hour has its references released, and gets a typed error if it returns.
- **A worker** on a vanished node keeps its copies and actors until its job ends.

## The options for ending a silent driver's job

| Option | A driver cut off with its node for hours | A driver whose machine is gone for good |
|---|---|---|
| Each node decides after an hour of its own silence (2f282e7). | It loses its job. So does a healthy driver when any one node is cut off. | Its job ends after an hour. |
| The side that has a majority of the nodes decides. | It loses its job. | Its job ends after an hour. |
| **The hour runs only while every possible host is accounted for.** | It loses nothing. | Its job stays, listed as silent, until someone runs `treadle stop`. |

We built the second option first, and it passed our tests. The author of the simulator's checks then pointed out that the
promise lets a job end only if its driver was silent to *every* node, and a driver on the smaller side is not. No observer
can tell the two columns apart, so one of them has to give. We chose to keep data and to pay with disk space and a
command. The majority version was replaced before it was committed, so it has no commit to cite.

The cost is real. On a cluster whose machines often vanish, a remote driver that is killed at about the same time as any
machine vanishes also stays listed until it is stopped. A killed remote driver's job used to end after 10 s, and now takes
an hour at the least. A driver on a node's own machine is not affected, because that node sees it exit.

## What we considered and did not build

**Evicting an expired node, or only its workers.** That frees everything after an hour, but tombstones are for ever, so
the returning node would have to kill those workers and number its new ones apart from them. Every way that we found to do
that had a race in which a living worker was taken for dead. Keeping the channels costs only what was queued in them when
the node fell silent.

## Moving a driver

A driver used to try four nodes, those of its own machine first, so with five nodes on a machine that had lost power it never
moved. It also stayed with a node that answered it but reached nobody else. `owner/failover.rs` now offers one node of each
machine in turn, and always the address that was given to `init`. A node that is cut off with a minority, or whose transfers
keep failing, tells its drivers to leave. A driver remembers which machines have said so, or it would circle among nodes
that are all cut off from each other.

Our wrong guess was that moving was enough. The new node had no opinion yet of the old node's neighbours, so the driver at
once sent a task to one of them, and a task with no retries failed. The whole machine that a driver has left is now
suspect until it is heard from.

## To check it again

```sh
.venv/bin/pytest tests/test_driver_failover.py     # as root
cargo test --profile checked -p treadle-sim --test long_silences
```

## A refusal is silence too

A node whose address refused a connection used to be given up on at once, since that is how a killed process looks. A black-box audit then had a
firewall reset one node's links for 3 s. A task with no retries failed for good, and six resets of 1 s used up the retries of others. A refusal now
only makes a node suspect. The price is that the copies of a node that is killed on another machine are replaced after 15 s, unless it is restarted
sooner, and no longer at once.
