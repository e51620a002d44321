# No head node

**The problem.** Someone has to know which nodes exist, and someone has to decide that one has died. Ray gives both to
a head, and loses the cluster with it.

**The options.**

- *A head, or a replicated one.* It is one more thing to run, and a minority that is cut off can do nothing at all.
- *Gossip that decides deaths.* We simulated two libraries at 1,000 nodes before starting. After 100 nodes were cut off
  for 30 s, foca accused 737 of the 900 healthy ones and took from 67 s to over 600 s to settle; memberlist accused about
  175 and took 170 s. The minority's verdicts spread after the heal. Here a false death discards data.
- *Nobody decides for anyone else.* Chosen.

**Why that is enough.** Agreement is needed only where two parties could make conflicting changes. Objects never change,
and each has one owner, who alone says which attempt counts. So two nodes may disagree about a third for as long as
they like. The one exception is an actor, which must not run twice, and a lease from its owner covers that.

**How it works.**

- The roster is a set of listings that merge in any order. Each node passes changes to three neighbours that it picked at
  random, and to those that picked it. Channels are reliable, so a cursor for each neighbour replaces digests.
- What the roster says of health is a hint for placement. Only proof makes a listing dead: a goodbye, another identity
  at the address, or a refused connection on loopback, where there is no firewall to lie. Elsewhere a refusal makes us
  give up at once, but deletes nothing.
- A node watches its neighbours and whoever it, or a process attached to it, depends on just now. Only a round trip
  counts as life, so a one-way cut is seen from both sides. Silence is counted in the observer's running time.

**Where we left the first design.** It had owners judge nodes themselves. With a few hundred worker-owners each
probing a few hundred nodes, that is traffic that grows with the square of the cluster. Owners now send their node the
list of whom they depend on, and take its verdicts.

**An hour's silence is not published.** A node that was itself cut off for an hour would otherwise come back and
declare everyone else dead.

**What it costs.** There is no list of names that all jobs agree on, so actor names live with their job's driver, and
detached actors are not supported.
