# A stage starts only when its bytes will fit

## The problem

Jobs that would each have fitted alone filled the disks together, and failed. Of six main jobs on a cluster with room for two,
three failed, and the run took 3.7 times as long. [Disk shares](disk-shares.md) only choose which job is refused first.

Three things make admission hard. No process knows all the jobs. A stage's size is known only after its first tasks have run. And a job that
has finished one stage may hold it, and add any number of others, so nobody knows what it will need in the end.

## The options

These were compared on paper, against two nights on one cluster. One has eight shuffles of which three fit. The other has eight chains of three
shuffles, of which three whole chains fit. While their first stages run, nothing tells the two nights apart but the stages' sizes.

| Rule | Why it lost |
|---|---|
| Admit any stage that fits | It admits the first stages of all eight chains, which take 8 of 9 parts. One second stage follows, and then nobody can finish. |
| Take the room back, and compute the results again | What a live ref reaches must keep its two copies. |
| The banker's algorithm, with three times the first stage as each job's limit | The plain shuffles run one at a time. A chain that begins with a small stage is not protected at all. |
| Count the tasks that wait for inputs too | A loop of a hundred shuffles that frees each would claim a hundred, and wait beside empty disks. |
| A lease on room from each node | Messages grow with jobs times nodes, and depend on how stripes are laid out. |
| **The banker's algorithm, with the same limit for every job** | It comes down to one sentence: all jobs but the largest keep to half of the room. |

| Order of the line | Why it lost |
|---|---|
| By arrival | One user's twenty jobs go before another's first. |
| By the bytes that the user holds | A user with one lasting job is passed for ever. |
| Virtual finishing times | Jobs that arrive together all get the same start, and must then be numbered again. |
| **By arrival, and a user's later jobs go to the back whenever one is admitted** | |

## The choice

`node/room/rules.rs` has the rule, and `owner/room` the estimates. [The manual](../docs/sharing.md#a-full-cluster) has what users may rely on.

- **Admission is not a grant that is kept.** Every node derives it from the claims, so two nodes that have admitted too much correct that in the same way.
  Stopping a job is always safe, since it then counts only for what it holds.
- **Owners send tasks until they are told to stop,** so no stage waits for an answer. One that is stopped recalls its unstarted tasks.
- **A claim is never renewed.** It is gossiped when its need changes by a sixteenth, and only from a thousandth of the cluster's room. It travels in the
  membership's packets. Disks are gossiped once, when the claims pass a quarter of the stores.
- **The gate is in `tasks`, and not in the node sets.** Those exist only on four nodes or more, and know only of shuffles.
- **An estimate alone fails no job that has the cluster to itself.** It may be a pipeline that drops its results, so it fails early only if one task needs them all at once.

## The figures

Eight jobs of 400 by 400 pieces of 4 KiB ran on ten local nodes that held 3.3 of them, on seven cores of a busy machine. Each figure is one run, and all eight
jobs were right in each. The later runs have [outboxes](outboxes.md) and homes by size too.

| Night, in seconds | Before those | With them |
|---|---|---|
| With room for all | 10.4 | 8.0, 7.2 |
| Overfull | 7.8 | 10.3, 8.7 |
| The same two, with 500 by 500 pieces | | 13.0; 13.5 |
| Overfull, with maps that `put` their pieces | 14.8 | |
| Overfull, with chains of three shuffles | 14.4 | |
| The same, with one node killed | 31.6 | 17.4 |

At d9997d36, before admission, six of the eight jobs failed in 22 s, and so did a small job beside them.

A small job of 0.1 s ran beside each. Its median was 2 to 5 times that beside the overfull nights, and its slowest run 4 to 12 times. With room for all those were
5 to 9 and 11 to 19 times. It never joins the line, so we take that to be the ten nodes and eight drivers that share the seven cores, but have not traced it.

On 400 real machines, no job of the heavy night or of the stormy night reported a wait, which it does after 2 s. Neither was timed without admission alone.

With windows, at 4c915fa6's rules, one run each on the same busy seven cores gave these. All eight jobs were right in each, and the limit of 3 for small jobs is still missed.

| Night | Seconds | The small job, over its time alone: median, and 95th percentile |
|---|---|---|
| With room for all | 13.3 | 8.3, 14 |
| Overfull | 10.1 | 4.3, 6.9 |
| Overfull, with chains | 16.2 | 3.9, 9.6 |
| The same, with one node killed | 30.6 | 3.6, 147 (11 s, not traced) |

Before windows, in the simulator, 261 nights of six to nine growing jobs ended with none failed and none stuck. Half of them lost one machine of ten.

## The price

- Jobs of equal size wait once they fill half of the room and one job more, although the rest is free. The cluster is busy with the others meanwhile.
- A job that needs over a third of the room may still meet a deadlock, and fail as the newest.
- Puts, generators and actors' results count only once they are stored.

## Jobs that drop their results

An estimate assumes that every result is kept, and a pipeline keeps none. We first let any job that was larger than the cluster go on beside others, in case it was
one. An independent trial showed two faults with that one cause: the rule guessed whether a job drops its results. A job that did not, filled the room and failed a neighbour.
A smaller one that did was never let go, since its sample came from the end of the stage, which a reader in order had not reached.

**Beside other jobs, a job goes on freely only if all of its need fits. Otherwise it has an allowance in real bytes** (`owner/room/window.rs`, and [why](allowance-of-room.md)).
Once it has dropped most of what it has made, its estimate falls, and it is admitted like any other. The tables here are of the first version, at 4c915fa6.

| How a waiting job could show that it drops its results | Why it lost (on paper) |
|---|---|
| Draw the sample from the start | A stage whose first results are its largest is refused. |
| Add the earliest task to the sample | One result in nine is dropped, which looks like none. |
| Run the earliest tasks, up to a fixed part of the room | Every job that waits takes that part, although most keep their results. A reader from the end is not served. |
| **Run the tasks that one reader waits for, if they fit in room that nobody else could use, and else one** | A job that needs all its results gains one task. |

| Two nodes with 200 MiB, one run each | Before | After |
|---|---|---|
| 60 results read in order, beside a service of 50% | still waiting after 70 s | 3.8 s (2 s with no admission) |
| The same beside an idle 50% | was to fail after 3 minutes | 4.3 s |
| A job of 30%, beside one of 300% | waited 45 s, and failed in one run of three | 10.2 s, of which it sleeps 9 |
| A job of 300%, beside a service of 5% | filled the room, and still waited after 85 s | refused after 22 s |

## What random seeds found

The seeds from 17,000,000,000 have two to four jobs on nodes that declare 0.2 to 2.2 MiB, under the ordinary faults. In 219 of the first 300, a job is told to wait.
`oracle/room.rs` accepts a wait or a refusal only if the job's stated need and what other jobs have really stored exceed half of the room, and no standstill of over 210 s.
The simulated disks have no real limit, so only the lockstep nights show that nothing overflows. The first search found two ways to wait for ever:

- A task of the sample had been given a ref to a held task of its own stage, and waited for it. The refusal waited for the sample (8 seeds of 300). It now does so for a stated time.
- A verdict crossed the withdrawal of its claim. The owner then held its tasks, with no claim for its node to rule on (1 seed).

After those fixes the first 300 passed, and three of the next 400 did not: 17000000302, 17000000394 and 17000000405. Any fall in a stuck owner's bytes restarted its 3 minutes.
In each seed the fall came 180 s after the ruling, when the time of the job's workers ran out and they let go of what they had, so the driver waited twice.
**The time now starts again only for a fall of half a result (at most a 512th of a store) that follows from the owner's own work** (`owner/room/advance.rs`). Another process's frees put the refusal off by 20 s.

| Rule | Why it lost (on a trace, or on paper) |
|---|---|
| Restart only for a fall of about a result's size, which was our first guess | In 17000000394 the fall was 820 kB, or two and a half results. |
| Restart only if the job frees a fixed part of what it lacks | It fails a slow reader of a thousand results. |
| Take any unfinished attempt for the owner's work | In 17000000340 that was a task of the sample, which was blocked on its own stage. |
| Never restart, but refuse only after 20 s with no fall | It fails a reader that takes a minute over each result. |

Of 300 ordinary seeds, one reaches a wait. Seed 17000051106 fails, before this change and after: a result really found no room, `RoomGate::explain` reworded that as a refusal, and the oracle accepts those only from a job that was stuck.

## Wrong guesses

- We first drew one sample from a stuck stage, and then trusted the running mean again. A stage whose first third was large got stuck a second time, on the same
  mistake, and would have been refused. It is now sampled each time.
- We gave up the margins only when no job at all could go on. A service that held 5% and pinged an actor then kept a job of 82% waiting for ever, and so it did one whose
  estimate was far too high, and one that replaced each of its objects by another. An independent tester found all three. Jobs that have little left to store no longer prevent
  that step, and a job that waits runs a sample, after which its growth counts and not its results.
- We held a new shuffle to two tasks until its first result, while other jobs waited. Four tasks that waited for each other never ended. The number now grows with time.
- An admitted job kept its promise although it stored nothing, since a waiting job's actors held the GPUs that it needed. Unused room now lapses after a minute.
- The seeded simulator's nodes declare disks of 16 MiB. In one seed a job rightly waited, which the oracle did not know of, and we raised that to 256 MiB. Hardly any seed then reached admission. It is 16 MiB again.
- A window first counted the tasks that were already on their way as its own growth, and a job that read from the end stopped for good.
- The new oracle first timed a standstill from the last step of any program. Jobs are refused one after another, which no program need notice, so it now counts from the last new ruling too.

## Measuring it again

```sh
python bench/overfull.py
python bench/overfull.py --chains --lose 1
target/checked/treadle-sim search 300 --from 17000000000
cargo test --profile checked -p treadle-sim overfull -- --include-ignored
```
