# No head node

> [silence-never-kills.md](silence-never-kills.md) later changed what a refused connection means, and how silent nodes
> expire.

## The problem

Someone has to know which nodes exist, and someone has to decide that a node has died. Ray gives both jobs to a head
node, and loses the cluster when the head is lost.

## The options

Only the last option was built in Treadle (a431630).

- **A head node, or a replicated one.** It is one more thing to run, and a minority of nodes behind a partition can do
  nothing at all.
- **Gossip that decides deaths, as in SWIM.** Before starting, we simulated two libraries at 1,000 nodes, three times
  each. Those simulations are not in this repository. After 100 nodes had been partitioned off for 30 s, foca accused
  737 of the 900 healthy nodes, and took from 67 s to over 600 s to settle. memberlist accused about 175, and took
  170 s. The cause is that the minority's verdicts spread after the partition heals. In Treadle a false death would
  discard data.
- **No node decides for any other.** We chose this.

## The choice

Agreement is needed only where two parties could make conflicting changes. Objects never change, and each has one owner,
which alone says which attempt of its task counts. So two nodes may disagree about a third for as long as they like. The
one exception is an actor, which must not run twice, and [a lease](actor-leases.md) covers that.

- The membership list is a set of entries that can be merged in any order. Each node gossips changes to three neighbours
  that it picked at random, and to the nodes that picked it. [Channels](channels.md) are reliable, so a node keeps a
  cursor for each neighbour and needs no digests.
- What the membership list says about health is only a hint for placing tasks. Only proof marks a node dead: its own
  goodbye, another identity at its address, or a refused connection on loopback, where no firewall can interfere.
  Elsewhere, a refused connection made a node give up on its peer at once, but deleted nothing.
- A node monitors its neighbours, and whichever nodes it or its processes depend on at that moment. Only a round trip
  counts as a sign of life, so both sides notice a one-way partition. Silence is counted only while the observer itself
  is running.
- A node does not publish that a peer has been silent for an hour. Otherwise a node that had itself been partitioned off
  for an hour would come back and declare everyone else dead.

The cost is that there is no list of names on which all jobs agree. So a job's driver keeps its actors' names, and
detached actors are not supported.

## Wrong guesses

The first design had each owner monitor nodes itself. If a few hundred workers each probe a few hundred nodes, that
traffic grows with the square of the cluster. An owner now sends its node the list of parties that it depends on, and
accepts that node's verdicts.

## Measuring it again

The comparison with the gossip libraries cannot be repeated from this repository. This command shows what Treadle's
membership costs at 1,000 simulated nodes:

```sh
cargo run --release -p treadle-sim grow 1000
```
