# A driver's work does not grow with the stripes that are already saved

## The problem

In the heavy night on 400 machines, the largest job's maps had nearly all ended at 95 s, and its readers began at 115 s ([large stages](large-stages.md)).
Its driver's CPU rose from 8% of the core to 60% while results came at a constant rate. After a wave, the drivers of even the middle jobs took 40% for minutes.

The machine's timeline showed the first cause: the bytes that it **received** rose with the driver's CPU, from 1 to 10 MiB/s. A scan would have received nothing.
The stage had about five million stripes, and each node reported each of its own seven or eight times in two minutes, in its search for orphans.
The last results and the readers' results waited behind those reports. A later profile on 400 machines agreed.

That profile also showed the second cause. After a wave the drivers were in `Stripes::wanted`. Each item of gossip began a scan of all records, and a record
whose maker was lost had all its stripes looked at up to four times.

## The options for the reports

| Option | Verdict |
|---|---|
| **The replicas of one process take turns, so that all nodes together report about 131,072 in a round of 8 s** | Chosen. A node multiplies its own count by the cluster's size, so no message is needed. |
| Report runs of serials | Not built. The owner would still look up every stripe in every round. |
| Report each replica once at full speed, and later by turns | Not built. The first report often comes while the attempt is still expected, so it settles nothing. |
| The owner deletes the replicas of each attempt that it abandons | Not built. It would remove the price below, but results that a draining node leaves, and reruns that restore stripes, would each need an exception. |

**The price.** An orphan of a stage of five million stripes can stay for 64 rounds, which is nine minutes, or until the stage is freed. Such orphans are the unsaved results of lost makers,
and pushes that were hedged. A process with under 131,072 replicas spread over the cluster is reported as before, and so is everything on a node that is leaving.

## What each change gains

**Reports by turns,** on 400 machines. These are the largest job's driver in the stormy night, before its wave. Each is one run, the second on a slower set and with other changes, none of them to the owner's reports.

| Seconds into the night | Before: its CPU; MiB/s received | After |
|---|---|---|
| 35 to 40 | 13%; 1.8 | 11%; 1.0 |
| 50 to 55 | 22%; 3.6 | 10%; 1.0 |
| 60 to 65 | 30%; 5.0 | 10%; 1.0 |

The calm night with this change alone has not been run. In the first night above, the driver had received 505 MiB and used 49 s of CPU.

**Scans,** in the owner alone: 10,000 records of 500 stripes on 219 sinks, each with three hedged stripes. These are CPU milliseconds for one scan, in three runs in turn of a `quick` build on a busy machine.

| | Before | Passing over the stripes that have a healthy holder |
|---|---|---|
| Calm | 3.6 to 6.3 | 5.2 to 7.8 |
| One suspect | 9.2 to 11.5 | 7.2 to 8.3 |
| 22 sinks given up on, and 1,005 records with a lost stripe | 375 to 469 | 166 to 211 |
| The same, once the other stripes have been repaired | 716 to 814 | 206 to 266 |

**Fewer scans.** Gossip now causes none, and a node that recovers has only the unavailable records examined. That saves a whole scan of the table above each time. We did not count how often that was on real machines.
A node that goes from suspect to given up on still causes a full scan, which catches a record that was saved on it in between.

## What was left alone

- **The readers of a shared list.** We expected `input_beyond_partition` and `ListCopies::send` to be the 20 s. Neither was prominent in the profiles.
  The first looks at inputs only if *every* node that could run the task is cut off from a holder. The second reviews a list once after each miss, and not for each reader.
- **A node that gets worse still costs a look at every record,** because each node of a wide stage holds a part of every record.
- **A map that is balanced again keeps its old cuts,** so there are twice as many stripes as sinks. A result that followed an earlier map also has its own copy of that map in the driver.

## A lone job on 100 machines

It took 6.5, 5.4 and 4.3 s, where b26e5de2 had taken 3.2 to 4.1 s on another set. We looked for a wait. In all three runs the driver's machine had no idle time while the maps were
sent, and the other machines were idle for a quarter to over half of it, with nothing queued. The driver had 40% of its core, and its node and the kernel had most of the rest.
So that machine set the pace. The build was `quick`, and the two versions have not run on one set. Nor have they on one machine, where a `quick` build took 2.8 times its floor embedded, and a release build of b26e5de2 2.0 to 2.5.
An embedded job uses no outbox and no stage map. To go on, build both with one profile, and run `python bench/main_job.py embedded nodes_32` in turn.

## Wrong guesses

- We blamed the rising CPU on scans after changes of health. The driver's node had suspected only four peers in the whole night.

## Measuring it again

Commit 50ec8c41 has the measurement of scans, and `recovery/mod.rs` and `recovery/stripes.rs` of 4c6ff5d9 are the earlier code.

```sh
cargo test --profile quick -p treadle-core --lib measure_scans -- --ignored --nocapture
```
