# Up to five nodes agree on shared names, by raft-rs, from the first use of a name

## The problem

Results and actors that outlive their job need names, and a name must never have two meanings. Everything else in Treadle has one
writer, and so needs no consensus ([job-history](job-history.md), [resume](resume.md)). Three things make Raft awkward here. No
node is first: every machine runs the same `treadle up`. A node has a new id at each start. And a cluster may have one node or a
thousand, and go from one size to the other in a minute.

## The options

Only the chosen design was built. The others were judged by reading.

| Question | Option | Verdict |
|---|---|---|
| Library | **raft-rs 0.7**, TiKV's port of etcd's | Chosen. It does no I/O and is driven by ticks, so it runs in the core and under the simulator. It has learners, joint consensus and pre-vote. Its build brings its own `protoc`. Against it: the last release is old, and needs protobuf 2, which parses only what holders of the cluster's key send. |
| | openraft 0.10 | Released more often, but it spawns tasks and owns timers on an async runtime. It would live in the daemon, where no seed reaches it. |
| | OmniPaxos | It does no I/O either, but has far less use in production. |
| | An etcd beside the cluster | A plain `treadle up` would not have it. |
| Founding | The node with no `--join` founds it at its start | Under Kubernetes and systemd there is no such node. Every cluster would pay, and every drain would depend on it. |
| | **The first call founds it, after asking every node** | Chosen. |
| Storage | A log on disk | A restarted node has a new id, so the log could never be used, and an old disk must not be believed. |
| | **Memory** | Chosen. A voter cannot forget a vote without ceasing to be that voter. |
| Reads | A leader's lease | It trusts clocks, and nodes are paused. |
| | **Through the log, like writes** | Chosen. It is one round trip, as a read index would be, and one path of code. |

## The choice

**Founding.** A node that has a call and knows of no registry asks the alive node with the lowest id to found one. That is only
to save work. The founder first gathers its voters, so that its own death does not leave a notice of a registry that is gone. It
then announces the group to every node, and opens it only if every alive node, and most of all members, have answered without
knowing another. Of two founders, at least one hears of the other. A group gives way by an entry in its own log, which has
effect only if its table is empty.

No rule can stop two clusters that have never met from each having a registry. When they merge, both stop answering until a
person joins them. Choosing a winner automatically would silently change what names mean.

**Finding it.** The leader gossips one notice at each election and change of voters. Other nodes keep no timer and no link for it.
A call is numbered by its node, and sent again to each new leader. The table remembers answers to writes until their node says
that it has them, so a write happens once.

**Voters.** The leader computes the set that it wants, adds learners, and changes voters by joint consensus. A removed voter is
released by the notice, and only after most of its successors know of the change. It keeps its log and its votes, because it may
be added again under the same id.

**Two voters.** Raft survives the loss of neither. But each has every write, so once one is proved dead, the other founds a
successor with the same table, versions and remembered answers. Three voters on two machines would have put confirmed writes on
one machine only.

**Recovery** is the same founding, from the longest log that is left, on a person's word. Versions begin at the generation times
2^40, so they still rise, and can be used as fencing epochs.

## What it costs

These are single runs of a release build, on a very busy machine.

| What | Figure |
|---|---|
| The stripped and compressed daemon | 7.64 MB, against 7.55 MB at 9677b56d |
| The first call on 150 nodes, which founds the registry | 89 ms |
| A read on 150 nodes, from a driver | 0.9 ms at the median, and 2.7 ms at the 99th percentile |
| CPU of an idle node's first three threads | 0.88 ms a second with no registry. With one, 0.95 ms, and 2.1 to 2.5 ms for a voter. |
| Forty jobs racing through five rounds of kills, pauses, cuts and drains | 82,851 answers, all linearizable. The slowest took 6.0 s, and 80 writes had an unknown outcome. |

On a later `quick` build, the same race gave 46,717 answers, all linearizable, and 125 unknown outcomes. A warm shuffle of a million
pieces, on seven nodes of which three had been killed, took 0.79 to 0.98 s if those were the registry's majority, and 0.91 to 1.01 s
if there was no registry (three runs each, in turn). On 1,000 simulated nodes, forty first calls at once had one winner, and only five
nodes kept a log.

## Wrong guesses

- Spreading five voters over the zones as evenly as possible seemed enough. With two zones, one has three of them. Seed
  209500000035 drained one zone of three and then lost the larger of the rest. Two zones now get two voters each.
- Having heard a node within 2 s seemed [enough to hand over to it](bugs/registry-handed-over-to-a-dead-voter.md), and having every
  voter stand at the leader's death seemed [the fastest way to a new one](bugs/registry-voters-split-every-vote.md).
- raft-rs is not wholly deterministic: it draws its election timeout from `thread_rng`. The timeout is overwritten before each
  tick, and a test replays a storm twice.

## Measuring it again

Add 200,000,000,000 to any seed of the simulator to run its faults while clients race for two names. The history must be
linearizable, each call answered in 25 s, and the registry working afterwards. On real nodes, in `tests/`, run
`python -m drills.name_race 40 10`.
