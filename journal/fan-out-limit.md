# Very short tasks go to only as many nodes as their owner can feed

## The problem

One storm releases a million tiny tasks at once, while a reader makes small gets from their owner. Those gets should
have a p99 under 250 ms. On 400 one-core machines the release took 34 s, and small gets took 6.4 s. The owner itself
used only 4 s of CPU. The rest of its machine's time went on packets: it gave every idle node a small batch, and sent
116,000 packets.

## The options

Four hundred nodes on one machine show the same counts, so we worked there and on 40 machines of 4 nodes. Each figure is
a single run. The owner's machine was a different one each time, and the machines' speeds differ by a factor of two.
Each row adds to the one above.

| | 400 local nodes: owner's packets; all TCP segments; small gets | 40 machines of 4 nodes: release; owner's packets; small gets |
|---|---|---|
| Before | 93,499; 423,000; 1,613 ms | 20.3 s; 48,361; 770 ms |
| Very short tasks keep to as many slots as their owner can feed (d3b641d) | 13,692; 189,000; 199 ms | 11.3 s; 15,713; 596 ms |
| Nodes also batch their results while more such tasks are queued (d3b641d) | 15,863; 158,000; 162 ms | 6.0 and 10.3 s; 12,348 in the first; 206 and 352 ms |
| Lists of ids stay run-length encoded until they are processed (b2bd46c) | | 11.0 s; 14,548; 130 ms |

Two alternatives were not built. Larger batches for all nodes would not do: a full window on each of 4,000 nodes is the
whole million in flight, and a `get` waits behind their results however they are packed. With 32 slots, 13,000 tasks are
in flight. Larger batches for the workers would not do either, since a worker reports every millisecond whatever it was
given.

## The choice

We kept all three changes. An owner with over 65,536 tasks to do also tries a new function on 32 slots first, so the
flood no longer starts a worker and a connection on every node.

The last run is in `bench/night/results/40x4`, and no machine's heartbeats were over their limit of 100 ms in it. On 16
machines of one node each, where the owner shares its core with 13 waiters, the same code missed the limit for small
gets, with 334 ms.

The price is paid when a function that was short turns long. The number of slots then triples for each tick in which
those slots finish nothing. In the simulator, 1,024 such tasks of 2 to 8 s on 256 nodes took 19.3 s. They took 18.8 s
with no limit on slots, and 18.1 s when the owner had no estimate of their length.

The slowest second now comes before the release, when the owner's table of records doubles (45 ms on our machine) and
millions of reference counts, releases and subscriptions arrive.

## Wrong guesses

- Three early runs of `bench/micro.py` made many owners on 64 nodes look a quarter slower. Medians of five runs showed
  no change beyond the noise, which was large. In thousands of tasks a second, without and with the change, 64 nodes
  gave 164 and 185 from one driver, and 629 and 845 from many owners. Two nodes gave 308 and 303, and 420 and 461.
- We blamed much of the slowest second on expanding the lists of ids, but one run before and one after do not prove
  that.

## Measuring it again

Run `flood` from [bench/night](../bench/night/README.md), or on one machine:

```sh
python bench/storms/flood.py --nodes 400
```
