# Log: where the heavy night's time goes

The question for 400 machines was whether they compute, send or wait, and why the last ones are last. One machine cannot say,
since its nodes share a kernel and have no network. `bench/night/where.py` makes these tables from each machine's own record of each second.

## At 6351fa91, before any work on rounds

This is one run on 400 one-core machines of 4 GiB, with the `quick` profile, which has no link-time optimisation. Their network is a tunnel on that same core.

**The night took 278 s, and the least that this hardware needs is about 72 s.** That limit is the median machine's bare exchange of its
share of the bytes over TCP (60.0 s), plus its share of the jobs' own Python (12.3 s). The exchange was cut off at 70 s with 156 of 3,600 links unfinished,
which does not move the median. Other sets of such machines have had limits of 53 to 60 s, so only the ratio, 3.9, can be compared.
The middle jobs took 133 to 182 s, and the small ones 25 to 105 s. All 41 digests were right. Small tasks had a p99 of 928 ms, and none was missed.
Heartbeat handling passed 100 ms on 72 machines, while 113 stood still for that long. Healthy nodes were suspected 261 times, and never given up on.

| Seconds until | half had finished | 90% | the last | The long tail |
|---|---|---|---|---|
| Writing to disk, which ends with the maps | 173 | 182 | 255 | 73 |
| Sending | 223 | 232 | 253 | 21 |
| Running tasks, which ends with the reducers | 225 | 247 | 276 | 29 |

| The mean machine's first 247 s | Seconds |
|---|---|
| Computing: workers | 21.0 |
| Computing: drivers | 0.5 |
| Sending: the node's own copying, encrypting and bookkeeping | 45.8 |
| Sending: the tunnel, and all other programs | 81.1 |
| Taken by the machine's host, which mostly follows the traffic: 20% under load, and 8% when idle | 48.9 |
| Waiting for the disk | 1.1 |
| Idle, with tasks that wait for the network | 23.7 |
| Idle, with no task | 25.7 |

| The median | of all machines | of the last tenth |
|---|---|---|
| MiB sent | 8,158 | 7,398 |
| MiB received | 8,544 | 8,215 |
| Thousands of packets sent | 354 | 346 |
| MiB read from disk | 6,761 | 6,540 |
| Workers' seconds | 21 | 22 |
| Seconds taken by its host | 48 | 54 |
| Idle seconds | 75 | 56 |

**The machines were busy, and with sending.** Seven tenths of their time went to moving bytes, and under a tenth to the jobs. They sent 1.52 times the data, in 42 packets
for each MiB. So each needs less to do: one hop, and fewer packets. From 180 to 230 s nothing was written any more, and the whole cluster
was making the second hop of the largest job.

**The last ones were slower machines, and had no more work than the rest.** At 235 s, 41 machines still had a queue, and the others were idle. The very last was never
idle, lost 103 s to its host, and had received only 5,091 MiB by the end. Its readers stayed queued on it while most of the cluster had nothing to do.

**The largest job's driver** shared its core with a busy node. It needed 41 s of CPU, and so was still submitting at 80 s.

## Forming

The question for 400 machines: do 1,200 nodes that all join through one address form a cluster in 20 s, where a packet costs a third of a millisecond?

They did, in one run. The first machine's driver saw all 1,200 nodes 20 s after the common start, of which 3 s were its own start.
`up` had returned after 5 s on the median machine, and after 6 s on nine tenths. By then the median machine had sent 369 packets, and the first 30,607. The run ended there, so it does not show how the cluster settles.

## One hop on 400

The question for 400 machines: with outboxes, and every large stage on all the machines, does one hop beat the grid, and what is the tail then? The simulator has no price for a packet.

**It collapsed.** This is one run of a trial build, whose code was not kept, with the `quick` profile and its rule for overtaken sinks switched off. That set's limit was about 75 s (64.2 and 11.0).

| | The grid, above | One hop to 400 sinks |
|---|---|---|
| Jobs that failed or were unfinished at 270 s | none | 14 of 41 |
| MiB a second from the mean machine: at 20 to 30 s; at 100 to 110 s | 32; 33 | 31; 18 |
| Packets a second, at 100 to 110 s | 1,430 | 2,100 |
| Packets for each MiB | 42 | 120 |
| Times that a healthy node was suspected; given up on | 261; 0 | 152,190; 18,307 |
| Transfers hedged | 6,102 | 134,945 |
| The median machine's connections | 480 | 1,358 |

Of the mean machine's first 258 s, the tunnel took 90, the node 50, the host 34 and the workers 9, and 73 were idle. The digests of the jobs that ended were not checked.
The cause is not traced. The packets that carry no data grow with a node's peers, so those must go before stages are this wide.

## Rounds on 400

The questions for 400 machines: with bounded background packets, does one hop still collapse? Do large stages end sooner on sets of their own or on all the machines,
and what do outboxes add? One machine has no price for a packet, no slow hosts, and no delay for a first contact.

Each row is one run of the `quick` build, with fresh seeds. Each letter is another set of machines, and a floor is that set's own. Packets are counted outside the tunnel, which adds its own.
All the new parts ran together, so none of these rows shows what one gains by itself.

| Set; floor, s | Commit | Run | Seconds | Small jobs, s | Sent, over the data; packets a MiB | Suspicions; hedges | Small tasks' p99, ms |
|---|---|---|---|---|---|---|---|
| A, 400; 52 | 37b32066 | Heavy, on [homes](../large-stages.md) | 153 | 25 to 64 | 1.12; 44 | 567; 48,226 | 1,052 |
| A | 37b32066 | Heavy, on all machines | 2 jobs failed, and 5 were unfinished at 175 | 22 to 86 | ; 58 | 11,612; 86,337 | 2,105 |
| A | bc408462 | Heavy | 2 jobs were unfinished at 165 | 17 to 56 | ; 45 | 1,890; 20,624 | 1,392 |
| B, 400; 56 | 5b1231aa | **Heavy** | **148** | 18 to 36 | 1.07; 31 | 981; 27,339 | 330 |
| B | 5b1231aa | **Stormy,** with its wave at 72 s | **7 large jobs were unfinished at 290** | 18 to 35 | ; 52 | 46,112; 45,953 | 1,865 |
| C, 100; 58 | d9997d36 | Quarter, before rounds | 144 | 25 to 43 | 1.12; 53 | 7; 94 | 591 |
| C | fc1d337a | **Quarter** | **111** | 19 to 37 | 1.07; 35 | 0; 1,243 | 294 |
| C | ae0804a7 | Stormy, with its wave at 55 s | 163 | 16 to 23 | 1.33; 35 | 893, for ten lost machines; 2,357 | 498 |

The quarter night began 9 s late on every machine, which is subtracted. A fourth run on A began 15 to 30 s late, and 8 of its jobs were unfinished 150 s later. The floors of B and C had 18 and 6 unfinished links, which does not move a median.
At ae0804a7, ten equal jobs on C took 18.6 s, and one alone 6.5, 5.4 and 4.3 s. No earlier build ran those on C, so a loss for the lone job is not ruled out.

**The heavy night is now 2.7 times its floor, and the quarter night 1.9.** They were 3.9 and 2.5. All 41 digests of B's heavy night were right. Those of the other runs on 400 were not checked.

| Set B's heavy night | What runs | Idle |
|---|---|---|
| 0 to 20 s | The small jobs | 11% |
| 20 to 95 s | The large jobs' maps, at 66 MiB/s for each machine, where bare TCP sends 120 | 3% |
| 95 to 117 s | The middle jobs read. The largest job's 220 machines wait, while its driver's machine is never idle. | 55% |
| 117 to 133 s | The largest job reads, at 250 to 310 MiB/s from each disk. The disks can give 2,500. | 40% |
| 133 to 148 s | A few readers on slow machines | 75% |

- **The tunnel itself sends a packet a second to each peer that was lately contacted.** Counting one machine's packets by size showed 370 a second of those, with 380 peers. No design that has many peers can avoid them.
- **The driver is the next limit.** It used half of its core from 70 to 130 s, and its node and tunnel the rest. We did not profile it. Ending that wait would give about 20 s.
- While maps run, the workers have 12% of a core, the node 20%, and the tunnel and the host the rest.

**The stormy night on 400 is no better than before, and its middle jobs are worse:** six of eight were unfinished, where they once took 141 to 279 s on another set. From 120 s on, the mean machine
sent under 17 MiB/s, in about 1,000 packets a second, and was half idle. Nodes gave up on peers 23,064 times, of which the lost machines explain 14,280 at most. They dropped 114,000 heartbeats.
None of the 40 replacements had finished starting when the run ended. The drivers were waiting for reruns, with errors that were not final.

We did not ask for 1,000 machines, since the night does not yet hold on 400.

## What rounds cost one machine

Three runs of each in turn, with the `quick` build on 32 cores: d9997d36, and then 9581a0f6. A figure is each run's median.

| | Before | After |
|---|---|---|
| The main job, embedded, s | 2.54, 2.20, 2.20 | 2.12, 2.26, 2.18 |
| On 32 nodes, s | 3.41, 3.68, 3.28 | 2.52, 2.81, 2.74 |
| Thousands of tasks a second | 176, 143, 158 | 152, 143, 157 |
| Round trips a second | 1,924, 1,806, 1,939 | 1,778, 1,827, 1,816 |

The floor drifted too, so on 32 nodes the job went only from 3.8 times its floor to 3.6.
