# Silence never kills

## The problem

Three timers used to turn silence into death, and each could end a healthy job.

| What happened | What followed at 2f282e7 |
|---|---|
| A TCP forwarder dropped a driver's connection once, or the link was reset and the driver could not call for 12 s. | Its node took the closed link as proof after 10 s, ended the job and emptied every store. |
| One node was cut off for over an hour. | It declared the driver dead and deleted its copies, and after the heal it told everyone that the driver was gone. |
| A driver and its node were cut off together for over an hour. | The other nodes deleted the job's copies. |
| A machine vanished. | Its nodes stayed in the membership for ever. |

An independent audit reproduced the first case, and found the others by reading the code. Each now has a test that fails
on 2f282e7.

## The options

The hard question is when to end the job of a driver that stays silent.

| Option | A driver cut off with its node for hours | A driver whose machine is gone for good |
|---|---|---|
| Each node decides after an hour of its own silence (2f282e7). | It loses its job. So does a healthy driver when any one node is cut off. | Its job ends after an hour. |
| The side that has a majority of the nodes decides. | It loses its job. | Its job ends after an hour. |
| **The hour runs only while every possible host is accounted for.** | It loses nothing. | Its job stays, listed as silent, until someone runs `treadle stop`. |

We built the second option first, and it passed our tests. An independent review then pointed out that the promise lets
a job end only if its driver was silent to *every* node, and a driver on the smaller side is not. No observer can tell
the two columns apart, so one of them has to give. We chose to keep data and to pay with disk space and a command. The
majority version was replaced before it was committed, so it has no commit to cite.

We also considered evicting an expired node, or only its workers, and did not build that. That frees everything after an
hour, but tombstones are for ever, so the returning node would have to kill those workers and number its new ones apart
from them. Every way that we found to do that had a race in which a living worker was taken for dead. Keeping the
channels costs only what was queued in them when the node fell silent.

## The choice

Since 157e95c, only proof counts as death: a process's own node sees it exit, a driver says goodbye, or another node has
taken over an address. A closed link is silence. The failure detector never declares a death.

These rules say when to free what a silent node or process holds.

- **A node** that has been silent for an hour to the larger side of the cluster is listed as expired. It leaves the grid
  and `status`, and an hour later nobody dials it. Nothing is deleted and its channels are kept, so it rejoins if it
  returns.
- **A driver** that has been given up on is listed as silent. Its job gives up its claim on CPUs, and its objects are
  the first to spill. The job ends after an hour in which every node that the driver could be attached to was either
  running or proved dead.
- **A borrower** that has been silent for an hour has its references released, and gets a typed error if it returns.
- **A worker** on a vanished node keeps its copies and actors until its job ends.

The cost is real. On a cluster whose machines often vanish, a remote driver that is killed at about the same time as any
machine vanishes also stays listed until it is stopped. A killed remote driver's job used to end after 10 s, and now
takes an hour at the least. A driver on a node's own machine is not affected, because that node sees it exit.

A driver whose node is silent [moves to another node](driver-failover.md).

## Wrong guesses

We thought that a refused connection was better evidence than silence. A node whose address refused a connection was
given up on at once, since that is how a killed process looks. A black-box audit then had a firewall reset one node's
links for 3 s. A task with no retries failed for good, and six resets of 1 s used up the retries of others. Since
81d4502 a refusal only makes a node suspect. The price is that the copies of a node that is killed on another machine
are replaced after 15 s, unless it is restarted sooner, and no longer at once.

## Measuring it again

```sh
pytest -k test_driver_failover    # as root
cargo test --profile checked -p treadle-sim --test long_silences
```
