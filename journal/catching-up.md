# A joining node is not ready until repairs have finished

> [scrubbing.md](scrubbing.md) later made a joining node wait for the remaining replicas to be verified too.
> [bugs/alive-too-early.md](bugs/alive-too-early.md) removed the cases in which it did not wait, and put the state in gossip.

## The problem

Nothing showed that replicas were missing, so a rolling restart went on to the next node while the last node's data was
still being copied. We stored 2 GB on five nodes with links of 1 Gbit/s. We then killed and restarted each node, 3 s
after `treadle status` had listed all as alive. At 2f282e7, **436 of 500 objects were lost**.

## The options

Only the second option was built (7462eef).

| Option | Result |
|---|---|
| Gossip a "catching up" status in the membership list | Other nodes list a newcomer as alive as soon as its handshake ends, so a script that polled at that moment would go on too early. |
| **Keep that state in the node's own report** | Chosen. `treadle status --brief` asks the nodes that were restarted. |

## The choice

A node that joins asks every other node to answer when [its repairs](repair-by-holders.md) are done, and is listed as
catching up until they have. A holder answers once it has nothing left to copy that can be copied. It must also have
heard, since the question came, from each node with which it shares a stripe, or have given up on that node. In a
cluster that has never stored a replica, nobody is asked.

At 7462eef the same rolling restart lost nothing, and catching up took at most 5.3 s. Each side was run once, on one
32-core machine with a load of 100 to 600. On 80 nodes, six restarts each took 1.1 to 1.6 s from the kill to being
ready. On 8 nodes with 135,000 stored segments and stripes, they took 0.9 to 1.1 s.

## Wrong guesses

At first a node caught up only if the membership list had a dead or silent node, or an earlier node at the same address.
So a replacement that came at a new address, 4 s after a silent loss of power, was ready at once. Killing the next node
then lost 5 to 7 of 200 objects. Since 81d4502 every node that joins catches up, once gossip says that the cluster has
ever stored a replica.

## Measuring it again

```sh
sudo python bench/repair.py restart
```
