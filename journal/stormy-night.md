# After a wave, the driver's work stays linear and the grid stays where it is

## The problem

[The stormy night](runs/heavy-night.md) on 400 machines had never finished. The cluster stood idle while three drivers used their one core each.
Such runs are dear, so we looked for the rest of the trouble on one machine.

### The roofline

| What a wave of a tenth must cost | On 400 machines |
|---|---|
| Giving up on them. A resumed driver waits only for suspicion | 15 s, or 3 to 5 |
| Copying the 18% of stripes that lost one replica | About 0.6 GB for each machine, or 12 s of its sending |
| Running again the 9% of finished maps that lost both replicas of some stripe | 9% of the maps' time so far |
| Doing without the machines for 30 s | 3 s |
| The second life makes its 100 million refs again | 60 s of the driver's core, beside the maps that are left |

That is about 1.25 times the calm 185 s.

## What was changed

All figures are single runs of 81 or 144 nodes in network namespaces on seven cores, with the driver on an eighth. The machine's load was 80 to 230, so counts
mean more than seconds. The tasks slept, the pieces had 8 to 600 bytes, and the driver had counters that are not in the product.

| Change | Measured on | Before | After |
|---|---|---|---|
| [A loss costs the driver nothing for each input](bugs/each-loss-made-every-reader-scan-its-inputs.md) | 10,000 x 10,000, a wave among the reducers, 500 reruns: the driver's CPU until they had ended | 11.9 s | 4.8 s |
| [A long input list is not sent again for nothing](bugs/one-miss-sent-the-input-list-to-every-node.md) | The same: lists sent for the first 31 to 35 misses | 175 | 21 |
| New machines take the silent ones' places in the grid | 3,000 x 3,000, replaced among the maps: the nodes' CPU; sockets for each | 161 s; 99 | 120 s; 76 |
| [A short column takes a smaller stripe](bugs/short-column-took-a-whole-stripe.md) | Counted for 1,000 nodes: the most that one takes, against the mean | 3.8 | 1.1 at most |
| [A resumed stage stays on the grid](bugs/resumed-stage-left-the-grid.md) | A test only | | |
| A reader goes to the column that has most of its sampled inputs | A test only | | |
| [Verification for joiners is not begun over and over](bugs/each-joiner-renewed-the-unpaced-verification.md) | See there | | |

The first row is from before retried readers stopped looking for freed inputs. With that too, a run with 316 misses and 699 reruns took about 4 s of the driver
while the reruns lasted. In the third row the two waves came 6 s apart, and the second run also had the sixth row's change.

### A place for a new machine

The grid is the members in the order of their ids. A machine that is restarted sorts into its old place, and that is what the night's benchmark does. A cloud gives
other machines. Those were sorted in among the rest, so in mid-stage nearly every node got another row and column, and an index's pieces were in two columns.

| Option | Why not |
|---|---|
| Each node keeps its row until the stage ends | A joiner does not know the old grid, and the relays move all the same. |
| The owner fixes the columns in its plan | The stripes would stay, but not the links that they are read over. |
| A node fills a vacancy while it is catching up | The grid would be dealt again each time that one has caught up. |

So a joiner gossips which silent node it stands in for, and those that chose the same one take the next vacancies. The grid is still a function of the membership. It is still dealt again when
a death is proved, a node drains, the cluster grows, or a silent node comes back or expires. That costs time only.

## What was left alone

- **Adopting a map that has lost a stripe.** It must run again for that stripe anyway, so the 8.5% that ran again on 400 machines is the least possible. Only its second push
  would be saved, which is 1% of the night's bytes.
- **Repairs of what is about to be read.** [They are the slack](waves.md). With spilling, a wave raised the bytes pushed from 857 to 944 MiB, not counting those of the lost machines.
- **Sending only the changes to a list.** Restored stripes still have the whole list sent to every node, about once for each column: 337 times in the first run above.
- **Links.** Readers fetch a lost node's stripes from their makers, and joiners dial everyone. A node of 81 ended with 94 sockets, against 56 when calm.

## Wrong guesses

We expected lost stripes to be found one reader at a time, reruns to be spaced out, and joiners to stand idle. All the lost stripes were known within seconds of suspicion,
all the reruns were queued together, and joiners took tasks at once. Nor did this machine ever show the real collapse, since its core is several times as fast.

## Measuring it again

```sh
python bench/waves.py calm maps reduces --machines 81 --lost 8 --size 3000 --piece-bytes 32 --task-s 1 --store 256MiB
```

That has the shape of these runs, without their counters. `heavy_stormy` of [bench/night](../bench/night/README.md) is the real thing.
