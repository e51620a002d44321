# The owner maps each stage's indices to nodes

## The problem

Each node striped its results evenly over a *row*: its job's node set, or its own row of the grid. On 100 one-core machines the
quarter night took over 220 s on a floor of 52, and sent 1.9 times its data, because a job that was not confined took two hops
however large its stripes were. An earlier run's fullest disk had 1.8 times the mean. Ten equal jobs each ended with their slowest
machine, and a job that was alone spent its last quarter on a few hot reducers.

From those machines' timelines we worked out the bytes that each moved in a busy second. The slowest two had 0.6 of the median, the
tenth percentile 0.8, and the ninetieth 1.2. Speeds a minute apart correlated by only about 0.6, so they must be measured in the stage.

### The roofline, derived afterwards from recorded figures

Each byte must cross the network once, and the quarter night's [floor](runs/quarter-night.md) on the last hosts below was 48 s. The
result sends 1.02 times its data, so nothing is left in bytes. It takes 2.4 times the floor, so what is left is the cost of each byte,
and idle time.

## The options

**The model.** `treadle-sim night` runs real owners and nodes on modelled cores with that spread of speeds. It gave ce3a812a 191 s
for the quarter night, 23.0 s for ten equal jobs and 3.4 s for one, where real machines had taken 247, 23 to 32, and 3.8 to 4.5.
It has no memory limit and no disk. Each figure below is one run of one seed, and differences under 5% mean little. The real figures
are single runs too, and their builds also had other changes to the data path. The constants were read from the environment at
c0ec7bfd and a9f1ca50.

**What the first results do.** A result that is striped unlike its siblings makes every reader fetch, and on a large cluster the first
wave is a fifth of the stage. So nodes hold their first results, and report each one's size and large pieces. The owner maps the stage
from eight of them. No rival was built.

**How wide.** Seconds on 100 machines.

| | Model | Real |
|---|---|---|
| One main job, in stripes of 40 KB straight to 99 nodes: with new links; with open ones | 4.7; 3.3 | 7.4; 3.4 to 3.6 |
| **The same through the grid** | 3.9; 3.6 | 4.9; 3.4 to 3.9 |
| Ten equal jobs, each on **its own ten nodes**; on thirty | 23.1; 26.3 | |
| Mixed jobs' mean, with stripes of **256 KB or their share**; of 64 KB | 7.5; 10.3 | |

One hop in small stripes also raised the real small tasks' p99 from 87 to 580 ms. Packets and links cost what the bytes saved.

**How to find a slow node.** The first version (e8fe873b) judged a machine by how fast it made results. But a result is saved only when
its last stripe is, so one slow node sets every maker's pace, and a node that only receives is not judged at all. Now each result reports
which nodes took their stripes late. A node that is late for most results gets one task at a time, and loses up to 40% of its indices
at each of four judgements.

| The slowest of ten equal jobs, in the model | With laggards | Without |
|---|---|---|
| While jobs' data could overlap | 22.8 | 22.9 |
| With [homes](sharing-by-size.md) | **19.6** | 21.0 |

Giving a laggard no tasks at all took 30.5 s, against 22.2 with one at a time and 21.9 with no limit, so the gain is from moving indices.
Some node is always later than the median. A window of eight tasks, and three times the uncommitted bytes, gained nothing.

**Stragglers.** Two real machines fell to a third of their speed in mid-night (654ad571). One task at a time hardly slowed their maps, every
commit waited for them, and the others were idle for a quarter of the time. So a node that is half a second behind for most results now
gets no tasks, and loses indices at any point of the stage if it stays behind. A one-core node may also have 256 MiB uncommitted, where it had 64.
The model was given such spells afterwards, so its other figures for the quarter night are without them.

| The quarter night with slow spells, in the model | Seconds |
|---|---|
| Neither change; resting alone; running further ahead alone | 168; 159; 157 |
| Both (3f197503) | 163 |
| **Both, and the rest outlasts the signs, and a stage lends its nodes once its last task is sent** | 158 |
| No spells | 125 |

So most of the loss remains. A slow node's readers cannot be moved without that node sending their inputs, and a small job with such a node took 51 to 66 s.
Reading those inputs from the first replicas [was built later](stragglers.md).

**Whether to move.** Following the job's share made the mixed jobs' mean 8.9 s, and never moving made it 7.5. But ten equal jobs then
took 23.1 s and not 21.5, since the first to start keep too many nodes. So a map follows for the first sixteenth of its stage, and after
that only a share that has tripled.

**Readers.** Real idle nodes stole the readers of overloaded ones, which then sent 150 MB/s for seconds. A node now keeps its readers
for as long as sending all their inputs would take. It is also sent up to 32 brief readers at once. With four, it gave its slot to a
large job's map whenever they ran out. That, with two rules of [sharing-by-size.md](sharing-by-size.md), took the slowest small job of a half-sized quarter night from 44 to 22 s.

## The choice

The code is in `owner/placement` (`stage`, `sinks`, `balance`, `laggards`) and `node/replicator/stage_plans.rs`.

- A stage is an owner's tasks with one number of returns, whatever their function, so both sides of a join meet.
- A bucket is one index. Each record carries the striping that it was stored with, so no reader depends on a map being current.
- Large results spread until their stripes are 256 KiB. On over 64 nodes, stripes under 48 KiB, or under 512 KiB for each link, take the grid.
- A node that refuses its stripes, or is lost, lends its indices to others. One that is short of disk gets fewer.

| In the model | ce3a812a | Now |
|---|---|---|
| The quarter night on 100: seconds; the mean machine's busy seconds | 191; 133 | 125; 100 |
| Its bytes sent over its data; the fullest node over the mean; the slowest small job | 1.62; 1.30; 37 s | 1.02; 1.27; 26 s |
| Ten equal jobs: the last; mixed jobs: the mean; one job | 23.0; 10.0; 3.4 s | 19.7; 7.6; 3.4 s |

| On 100 real machines, one run each | ce3a812a | 654ad571 | 3f197503 |
|---|---|---|---|
| The quarter night; its slowest small job | over 220; 46 s | over 160; 28 s | 115; 27 s |
| Its bytes sent over its data | 1.9 | 1.01 | 1.02 |
| Ten equal jobs: the last; mixed jobs: the mean | over 32; 12.1 s | 18.7; 8.4 s | |
| One job: the first; later ones | 6.0; 4.0 to 4.8 s | 5.4; 3.8 s | |

The hosts differed between the columns, and those of the last run had no slow spell that we could see, so it does not show what resting gains.
Its floor was 48 s. On the same hosts, eight tasks in flight and a wider test for stragglers took 125 s.

On eight local nodes of a very busy machine, three runs of each build in turn showed no difference for a shuffle of 600 x 600: with `--barrier`
2.1 to 2.6 s against ce3a812a's 2.0 to 2.5, and with `--form puts` 2.4 to 3.0 against 2.7 to 3.0.

**The price.** A stage's first results wait for a round trip and for their siblings: up to 350 ms, and up to 1.5 s if the owner is
silent or jobs keep arriving. Each report carries its striping, at about 11 bytes for each stripe. A large stage gives every node a link
to every other. A node that has spilled nothing has not measured its disk, so its room is not known.

## Wrong guesses

- We expected one hop to beat two wherever a stripe filled a packet.
- We thought that remapping would be the main gain. Most remaps lost, and the gain came from placing data well once.
- A result that was held while its owner died was stored afterwards and never removed. The seeded simulator found that before it was merged.

## Measuring it again

```sh
cargo run --release -p treadle-sim night quarter 100    # or alone, equal, mixed, heavy
```

On real machines, run `headline`, `many`, `mixed` and `quarter` of [bench/night](../bench/night/README.md).
