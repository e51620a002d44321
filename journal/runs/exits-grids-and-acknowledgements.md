# Log: quick exits, the grid's stand-ins and delayed acknowledgements

A tester who wrote none of it read the changes to the core between 9677b56d and fb729441, and tried them on real processes.
Nothing was lost, nothing hung and no answer was wrong. The verdicts on tests are in [test-reviews](test-reviews.md).
The machine's load was 40 to 150. The last three rows were run on fb729441, and the others on 0243cad5.

| Change | What was tried | Result |
|---|---|---|
| A small node exits at once | 16 scripts that spill and print, and then shut down, exit, raise or are killed. Six rounds of `up`, `submit` and `down`. Four drains at 50 Mbit/s with up to 10% loss, each host unplugged as its drain returned. | As on 9677b56d. No file or process was left, all 12 jobs were listed, and the peers knew of each departure. Only a killed driver lacks its last lines. |
| `init` sits out a silence | Cuts and pauses of 9 to 10 s, one-way too. A node that dies meanwhile. | It connects within half a second of the heal, and leaves no second job. It gives up after 15 to 16.3 s. Ctrl-C takes up to 2.5 s in a cut, and 10 s at a paused node. |
| A generator waits for a silent caller | 100,000 items from a task, an actor and an async actor, whose caller is paused, cut off or killed. | Other work waited 14.3 s at most. Every living caller got all its items in order. |
| A timed generator's rerun is halted | Its items' only copies were lost. | They were made again, and no worker was left. |
| The grid | 73 nodes on 22 machines, so that the last column has one. Results with no retry, of 9 to 200 pieces. Machines vanished and were replaced. Then a new machine, or a whole zone, was lost. | All 43,071 pieces were read, in each of the two runs. |
| Replicas take turns to be reported | 48 nodes with 12,000 stripes each, so four turns. A maker was killed in mid-commit. | Its orphans went after 37 s, in one run. |
| Plain pickles in a `Pool`, and extended permits | Mixed, deep and huge items against `multiprocessing`. Three threads, each with 30,000 tasks and calls among puts. | Equal answers, and the calls kept their order. |
| A loop reuses dropped refs | Refs kept as keys, futures and arguments. Sequences that became lists in mid-loop. Abandoned iterators. | Each ref gave its own value. |

A node reckons its turns as if every node had as many of that owner's replicas. By reading, 20,000 replicas on one node of 1,000 make 128 turns,
so an orphan there may stay for 17 minutes while its owner keeps the others. A drain does not wait for its turn.

## Delayed acknowledgements

Two nodes had an MTU of 1,500, no segmentation offload and 100 Mbit/s. A task was given a fresh argument, one at a time. The kernel had no `netem`, so
a TUN device made the delay. The old build was a release build, and the new one a `quick` build. Times are in ms, with Cubic.

| Link | Argument | 9677b56d | With delayed acknowledgements |
|---|---|---|---|
| 20 ms round trip, medians of one run | 160 KB; the same after a rest; 4 MiB | 48; 108; 400 | 67; 108; 418 |
| 2% loss, means of three runs | 20 KB | 8, 8, 9 | 9, 10, 11 |
| | 640 KB | 87, 110, 115 | 86, 86, 100 |
| 5% loss | 20 KB | 27, 35, 37 | 30, 37, 39 |
| | 640 KB | 345, 380, 399 | 268, 326, 335 |
| 10% loss | 20 KB | 93, 133, 163 | 108, 203, 274 |
| | 640 KB, 2 to 10 tasks a run | 3,149, 4,264, 4,920 | 1,526, 2,922, 15,426 |

Small transfers under loss may be a little slower. At 10% each build gave up on the node in one run of three, and neither finished a run with
4 MiB arguments in two minutes. With BBR the new build was no slower at 10%, and at 10 Mbit/s without loss the two were equal.

## A seed that still fails

Seed 49238342 says that a task was started again too soon. In its trace the task's result had been read and deleted, and the reader's result
then lost both copies, to a killed node and a flipped byte. So the rerun was needed. Why the oracle did not see the deletion was not found,
and its rule was left as it is.
