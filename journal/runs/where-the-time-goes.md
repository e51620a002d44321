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
