# A published result has no owner: its holders pin it, and each reading job gives it new ids

## The problem

Every object had an owner, and went with that owner's job. A table that forty analysts share must outlive its job, its
publisher's machine, and every node that was running when it was made. It can have four million pieces, so neither publishing it
nor looking it up may touch the bytes.

## Who keeps it

Only the last option was built.

| Option | Why not |
|---|---|
| A keeper process that inherits the records, and moves when its machine goes | A ref names its owner, so readers' refs would have to follow each move. Every read in forty jobs would depend on that one process, and through its election on the registry. |
| Gossip every version to every node, as [named runs](resume.md) are | Each lookup would be flooded too, and need a tombstone. A repair could still reach a new node before the gossip did. |
| Readers keep the publisher's ids, as [an heir](inheritance.md) does | The publisher may be alive, and own the same id. |
| **Pins at the holders, and an `origin` in each reader** | Holders [already repair without an owner](repair-by-holders.md), and a resumed run already reads replicas under another id. A replica's pins travel in its push. |

## Why nothing is deleted too soon, or kept for ever

1. A version is entered in the registry as *pending* before any node hears of it, and becomes current only if it is still pending. So a
   node that does not find it there may delete it. With one write in place of two, a dead publisher's last write could arrive after the nodes had cleaned up,
   and replace a good version with a lost one. No timer makes that safe.
2. `publish` returns only when the answers of all nodes show two pinned copies of every piece. A node that was not heard may never get
   the pins, and would then delete its copy silently. So the others are told to stop counting that copy.
3. A node may have pushed to a newcomer that the publisher has not heard of. So an answer lists the node's members if they differ from the asker's.
4. A reader asks every node to keep the version. If the answers show every copy, it was in time. If not, it reads the registry again, and was in time if
   the version is still current. So it usually makes one call to the registry, and fast publishers cannot starve it.
5. A reader must never delete, since the publisher's own ref may outlast the name. Its records send no deletions, and reports to it cover no part as an orphan.

## Other choices

- **The driver reads for its whole job.** A worker's lookup is then a borrow, needs no heir when it is returned, and gives the same refs as any other.
- **Refs are renamed as they are decoded.** A pickle has the publisher's ids inside it. Unpickling nested values in the publisher would have needed their libraries there.
- **Small objects, and those with refs inside, are copied into the version's root.** The first have no copy outside their owner, and the second need each
  reader's ids. The price is that every lookup reads them.
- **A version is kept whole.** Counting each piece for each reader would send every node a message for every reducer.
- **Shares stay by job,** and a job is also charged for what its user has left published. A share for each user would have changed what jobs get that publish nothing.

## What it costs

One machine with a load of 60 to 180 on 32 cores, and the `quick` build. The first three rows were pinned to four cores.

| | Publishing | Looking up in another job |
|---|---|---|
| 2,000 maps of 2,000 pieces, on 4 nodes | 0.09, 0.12 and 0.10 s | 0.26, 0.24 and 0.23 s |
| The same, as a list for each reducer | 0.42, 0.32 and 0.33 s | 0.35, 0.54 and 0.53 s |
| The same maps on 80 nodes | 0.24, 0.25 and 0.28 s | 0.41, 0.33 and 0.30 s |
| One small value, on 3 nodes | 5 ms | 3 ms |
| 10,000 puts of 20 KB, which are copied | 1.9 s | 2.0 s, in a task that reads them all |

Forty jobs that each published and looked up one name 15 times got the versions 1 to 600, once each, and their slowest lookup took 88 ms. With the
publisher's host powered off for good, and the other four drained and restarted in turn, every byte was read. So it was with two others, killed in turn.

A job that publishes nothing pays one look into an empty table for each replica that is stored, pushed or deleted, and one byte in each push.
That was not measured by itself.

## Wrong guesses

- Packing lists of refs as ranges looked enough. But a list for each reducer has one ref to every record, and counting four million of those singly made
  the lookup take 1.8 s. Sharing the refs' allocations, the first guess, gave 1.6 to 1.7 s. Counting each record once beforehand gave 0.4 to 0.5 s.
- A push carries the version's readers, and can arrive after a reader has said that it has finished. That looked too rare to matter, since the
  job's end clears it up. It kept replicas in 11 of 343 random scripts. A node now asks any reader that it hears of only from a push.
- A registry call seemed to need no care beyond its error. But a driver leaves a node that pauses for 2 s, and then does not hear how its write
  ended. It now repeats the write, and tells from the entry whether the first one counted.
- A node reviewed its versions as soon as it had one. But the first call founds the registry, so a node that had pins before it had
  the gossip could have founded an empty one, and believed it.

## Measuring it again

```sh
python bench/publishing.py && python bench/publishing.py --columns
PUBLISH_SEEDS=0..500 cargo test --profile checked -p treadle-sim --test staged_faults publishing
```
