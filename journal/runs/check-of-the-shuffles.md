# Log: both checkers and the simulator after stage maps, streams and trimmed runs

A tester who wrote none of the code checked the new paths of a shuffle. The machine was shared: its 32 cores had a load of 100 to 210.
No run had a wrong value, or a final loss that the promises do not allow. The checks on f6a5064a and 825a2558 had no flag.
The *check* and the *audit* are those of [the last log](check-of-the-rules.md).

## What is promised

[The fixed list](promises.md) stands, with the last log's N1 to N13. The documents have added these.

| | Promise | Page | Checked here by |
|---|---|---|---|
| P1 | A stage's map only places copies, and a poor one costs only time. Lost, full and draining nodes are left out. | cluster | `stage` and the chains. Neither counts remaps, or the bytes sent. |
| P2 | Freed objects leave holes at once, and a shuffle's inputs are freed as they are read while the stores are full. | cluster | The same, for the bytes of what is kept. Space is not measured. |
| P3 | A stream gives the values in order, starts once all are saved, and waits for repairs and reruns. | large-shuffles | The check, the chains and the simulator. Its memory is not measured. |
| P4 | The pieces of `treadle.tables` are ordinary objects, and `merged` gives what the library's concatenation does. | shuffles | `table_shuffle`, and the chains with pyarrow. `by_key` is not used. |
| P5 | An output that crosses in steps has its exact bytes. | promises | `stepped_output`, and the chains' maps of 12 MB |
| P6 | Users get equal shares, which priorities divide. | sharing | Only that the other promises hold for jobs of two users and several priorities |
| P7 | Workers write Zarr's, Daft's and Modin's output, and a late attempt changes nothing. | dataframes | Only Dask's CSV files |
| P8 | Readers of pending lists are paced, kept memory is given back, and a node can spill to several disks. | large-shuffles, cluster | The chains' lists, for their answers. The rest is not checked. |

`docs/promises.md` has not changed since ce3a812a. The other pages now promise less in these places.

- **A task fails if a streamed input is lost for good, even one that it has read.** No exception lists that. It is now a known issue.
- **A job gets `OutOfDiskError` with a sixteenth of the disk free,** and sooner beside other jobs. The exception is for an exhausted disk.
- **A shuffle's inputs are freed sooner.** If both copies of a finished reader's result are then destroyed, nondeterministic maps cannot bring it back,
  where they could until the stage's end. That stays within exception (a), and the page says so.
- **A small pyarrow table may be a slice,** whose own pickle holds its neighbours' rows. Its value is equal. It is a known issue.
- "Each node serves one job, and its failure affects only that job" has gone, since a large stage spreads over every node.
- A node may keep its whole store's memory while idle, where it gave it back after 7 s. Shares are by user, and no longer by job.
- A busy job's short tasks lost their start within 100 ms, until 825a2558 gave it back.

## What was added to the checkers

The check's widest shuffle had 12 maps, and a stage needs 16, so no workload was made to reach a stage's map. `stage` and `stepped_output` are new.

The *chains* use the audit's cluster and faults, with two drivers of their own, and are not in this repository. Each runs three shuffles of 240 MB in a row, on
stores of 16 to 48 MiB, as arguments, streams, lists, `merged` or `batches`, some with a hot index or `copies=1`. Most route their rows at random in each
attempt, so the count and two checksums of the rows come out wrong if the pieces of two attempts are ever mixed. They do not judge transient errors or deadlines.

## The runs on real processes

| Commit | Checker | Seeds | Requests | Faults | Flags |
|---|---|---|---|---|---|
| 310df5f7 | Check, without the new workloads | 47201, 47202 | 223,895 | 31 | 3 of A |
| 310df5f7 | Check | 47203 | 100,510 | 17 | 1 of B |
| 310df5f7 | Audit | 47301 | 87,150 | 12 | 3 of E |
| 310df5f7 | Chains, the second idempotent | 47401, 47402 | 137 chains | 27 | None |
| 2aebbc26 | Check | 47204, 47205 | 228,976 | 30 | 2 of A, 1 of D |
| 2aebbc26 | Check, only drains | 47210 | 43,468 | 6 | 2 of C |
| 2aebbc26 | Audit, idempotent, stores of 8 MiB | 47302 | 100,281 | 14 | 1 of E |
| 8bea1955 | Check | 47207, 47208 | 206,331 | 28 | 3 of D |
| 8bea1955 | Audit, stores of 16 MiB | 47303 | 76,644 | 10 | 43 of E |
| 8bea1955 | Chains on seven nodes | 47403 | 93 chains | 12 | None |
| f6a5064a | Check | 47213, 47214 | 192,950 | 34 | None |
| f6a5064a | Chains | 47404 | 69 chains | 12 | None |

| | What was seen | The cause |
|---|---|---|
| A | A job used more CPUs than its node had, during a partition. | **The check was wrong.** Each time one of the tasks was reading a stream, for 0.7 and 1.3 s. A missed batch becomes a `get`, which lends its CPU. |
| B | A drain had not ended after 60 s, for workers "with futures that other processes still need". | A remote driver had been killed 18 s before, so its job was silent. That fits the known issue of such drains. The workers' job was not identified. |
| C | A `wait` called a task ready that had never run. | The waiter was a call of an actor that a drain's timeout ended in the same 10 ms. By the code, that cancels the call's children, and a cancellation is ready. Nobody read the outcome, so this is an inference. The retry was right. The rule was left as it is. |
| D | Right answers came after 32 to 36 s. | A remote driver's job had one machine to run on, or in effect two, during a partition. Nothing was lost, and its other tasks went on starting. The check now gives that job a priority of 0.5 beside its user's two jobs of 2, which its deadlines do not allow for. That the priority made the difference was not tested. The rule was left as it is. |
| E | `GeneratorDivergedError`, and errors that were not final before it. | As in the last log: a generator's daemon was killed, and the audit does not know N3. The digests show that those of 47301 and 47302 were nondeterministic. Of 47303's flags, the seven that it prints were read. |

For A, `cpus_are_a_limit` now lets a task lend its CPUs while it reads a stream, and still demands a free CPU at its start. A second reader found the first version looser than the product,
since it excused streams that met no fault. It now needs a fault.

The simulator had been changed to inspect its owners whenever a task is sent with an input that it has not seen saved. By reading, that is as strict: it records only what the owners hold, and no rule changed.

## The simulator

The aim was 5,000 fresh seeds of each of the eleven kinds, from offset 47,000,000. The search had little CPU, and had run 900 to 1,200 of most kinds, 600 storms and 72 long silences.

| Commit | Seeds | Failed |
|---|---|---|
| 310df5f7 | 3,474 | 5047000038, 8047000175 |
| 2aebbc26 | 1,950 | 2047001207 |
| 8bea1955 | 324 | None |
| f6a5064a | 5,124 | 47002185, 7547003041 |

| Seed | Kind of failure | The cause |
|---|---|---|
| 2047001207 | **An early repeat, in the product** | A drain moved an only copy to a node that the owner had just lost touch with, so the report did not arrive. The owner saw its one known holder leave. Its search stopped waiting for the other once that was suspect, and it ran the task again 2.4 s into the partition. Three attempts to stage this on three or four nodes gave no repeat. |
| 5047000038 | **A needless error, in the product** | Packet loss hid both holders of one stripe of a result. A `get` of two other pieces waited, because a whole record is located at once, and the get's own deadline came before the record's. The error was not final, and named a healthy piece. |
| 8047000175 | A gap in the oracle | One copy was damaged, and the other holders had been given up on after 15.2 s. The rerun is allowed. |
| 7547003041 | A gap in the oracle | A result was saved, read and freed within 6 ms, and was rightly computed again when its reader's only copy was lost. Why the oracle missed the freeing was not traced. |
| 47002185 | A ref kept for over an hour | Every node but one had been killed. A driver that counts itself cut off forgets nobody, so it kept an argument that it had sent to one of them. That is the cause of a known issue, which names only drains. |

`owner/recovery` has not changed since ce3a812a, so the first two are probably old, but a seed's run cannot be replayed on another commit. Both are now known issues. Neither the product nor the oracle was changed.

## The directed cases

On 310df5f7, 196 of the 198 passed. The two that fail are the last log's: constant churn, and two machines lost under a script with no retry loop.

## The last runs, on 825a2558

- The check, seeds 47216 to 47218: 364,300 requests, 51 faults and no flag. The chains, seed 47405: 56 right, through 17 faults. The directed cases: as above.
- The audit, seed 47304: 83,801 requests, 9 faults and 40 errors that were not final. 39 are of kind E. One was a `get` of an item 0.6 s after 35 s of packet loss had ended.
- The simulator: 3 of 12,720 seeds failed, which makes about 2,400 of most kinds in all. None lost anything, and no cause was found. In 2047006031, with no fault, lineage was cut
  before a piece had its further copy. In 8047003099 a replica on a disk that fails reads was not replaced in 32 s. Both are probably in the product, and are now known issues.
  8047005109 looks like the last log's gap in the oracle, a task that was given to a node just as it died.

## Not checked

The heartbeats' p99, the storms, the soak, clusters of over seven nodes and so the grid, security, and the size of any share. No run of the check was long enough to deal its whole schedule.
