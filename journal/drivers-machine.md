# Spare the machine of a driver that feeds hundreds of nodes

## The problem

One job alone on 400 one-core machines took 4.4 s. The driver's machine was busy for 4.6 s of each job, of which the
driver used 1 s.

We ran 400 local nodes, each with an address of its own so that they use relays, and logged every frame at the driver's
node. Its CPU time was only about 0.6 s more than another node's. But it handled 20,350 frames where another handled
1,437, in 16,600 TCP packets against 5,600. On those machines each packet also passes through a tunnel on the same core,
and earlier runs put that at 100 µs or more.

| Frames of one job | |
|---|---|
| Tasks sent, and results reported | 7,450 |
| Acknowledgements and probes of 400 channels | 7,600 |
| A node is full, or free again | 1,600 |
| Forgetting the input list, the copies and the driver | 1,900 |

The driver's node also did a node's usual share of the job: a worker, ten tasks, and 80 MB of traffic. Functions and
input lists were no problem, since each [crosses a link once](link-payload-cache.md), and nor were heartbeats, which go
to 38 nodes.

## The options

The two changes below were built (e9213a4, cac31e2). These two alternatives were not.

- **Holding a packet whenever a link has lately carried traffic for several pairs of processes.** That needs no
  protocol, but a loop that calls one actor after another would wait at every call.
- **Nagle's algorithm** would hold up every other job's small tasks on the same link.

## The choice

**Packets share writes.** A node counts the far nodes and processes to which one of its own processes has unanswered
messages. It allows 200 µs for each, divided by its CPUs, up to 50 ms, and writes to each link at most once in that
interval. Relays do the same on the way back. Whatever is held for a link also leaves with any frame that cannot wait.

| The simulator, 256 nodes, 1,280 x 1,280 | Writes on the driver's links | Simulated seconds |
|---|---|---|
| Only acknowledgements are held | 3,518 | 1.53 |
| 100 µs for each party | 2,125 | 1.56 |
| **200 µs** | 1,423 | 1.50 |

The simulator moves in steps of 5 ms, which batches even the first row, so the real gain may be larger.

**The driver's node is left out** of a job on more than 64 nodes. Another node of its grid column takes its stripes, so
it gets no stripes and no readers. It gets no other tasks while the driver sends 64 or more in half a second. Without
that condition, 100 hour-long tasks on 100 nodes would take two hours.

| 400 real nodes on one overloaded machine, 100 µs, jobs after the first | Before | After |
|---|---|---|
| The driver's node's traffic, MiB | 57, 76 | 14, 18, 18 |
| Its TCP packets, thousands | 17.0, 16.6 | 11.4 |
| The same with pieces of 96 bytes | 11.2 | 7.2 |

These counts include several idle seconds. On that machine a node waits about 100 ms for a core, which batches its
writes anyway: there, sharing writes alone changed nothing. Its wall times say nothing, and **the job's time on real
machines was not measured for this entry.**

### What is left

- For 30 s after nodes have joined through the driver's node, it speaks to each of them directly, and no writes are
  shared.
- The interval goes by the CPUs that a node offers. A large machine that offers one or none is taken for a small one.
- On a one-CPU node, a loop that scatters to hundreds of nodes and gathers again can wait up to 50 ms each way.

## Wrong guesses

We first allowed 100 µs for each far process, and doubled that after the simulated runs above (23bb17e).

## Measuring it again

```sh
python bench/node_cost.py --nodes 400 --store 300MiB --pause 30
cargo test --profile checked -p treadle-sim --lib share_writes
```
