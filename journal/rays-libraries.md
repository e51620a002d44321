# Ray's own libraries on Treadle

**Problem.** A team cannot leave Ray while its pipelines stay there. `import ray.data` failed after `install_as_ray`, with
an error that never mentioned Treadle. Data has 162,000 lines and uses about sixty of Ray's private names.

**Decision.** Load the libraries from Ray's installed wheel, one release only, and serve everything beneath them. Each
module of `ray` is an adapter's stand-in, or else Treadle's module, or else the wheel's if an adapter lists it. A list,
and not "everything else from the wheel", keeps Ray's extension, its usage reports and its cloud probes from ever being
imported. An adapter is three fields: patches, modules from the wheel, and stand-ins.

## Retries

After each block, a Data task yields metadata with its timings and its node's id. A retry's second item therefore always
differed, and the stream ended with `GeneratorDivergedError`.

| Option | Verdict |
|---|---|
| Let Data's streams mix two runs, as Ray does | Refused: a function that is not deterministic would then lose or repeat rows. |
| Zero the timings | Not built. Data's backpressure and `stats()` act on them. |
| Send the timings by a side channel | Not built. It is a second message for each block, which can arrive late. |
| **Note them with the owner, and have the retry repeat them** | Chosen. Rerun notes existed already, for classes' ids. Rows, sizes and schemas are still computed again and compared. |

Notes had been sent only for functions. A method that streams and may be retried now sends them too, for actor pools.
A wrong guess: that `random_shuffle` with no seed would need one from us. This release pins a seed when it plans.

## `wait`

Data's loop expects errors only from reading. Changing `ray.wait` under the alias would have taken promise 3 from the
program's own code. So each of the wheel's modules has its global `ray` replaced by a view whose `wait` counts a lost
object as ready. The read then raises the loss inside Data's own error handling, within the usual 30 s. Treating a
transient loss as pending was the other choice, but a dataset could then hang for an hour, and `patience` does that on request.

## Freed blocks

Data's backpressure counts a block until a callback says that it was freed. A callback from the owner would need a thread,
and a flag on the path that frees every record. Data reads the count only in its loop, so the adapter sweeps the watched
ids natively, once a step. A job that does not use Data pays nothing.

## Detached actors

A class from the wheel may be "detached". If a driver creates it, the driver keeps it. A worker asks the job's *keeper*,
an actor that the driver starts, because Data's split coordinator is itself an actor, and the statistics would have died with it.
The keeper holds `internal_kv` too.

## Metrics and listings

A process sends changes, which wait in a map by series while its node has no credit. The node's shell adds them up by job.
Ray keeps a series for each worker, which grows without bound under short-lived workers. Files in the node's folder would
have needed no message, but a remote driver has no such folder. Listings ask each node, since no process knows every task.
At first a job's series beyond 10,000 were dropped. Fifty small datasets filled that with Data's own, which would have
hidden every later one of the program's, so the stalest now give way.

## Speed

`bench/ray_data.py`: eight million rows with skewed keys, four cores, a `quick` build, every answer checked. The machine
was busy (a load of 35 to 105 on 32 cores), and each figure is one run, in seconds.

| | Treadle, one node | Ray, one node | Treadle, four nodes | Ray, four nodes |
|---|---|---|---|---|
| Read, with start-up | 2.1, 2.8 | 5.2, 6.8 | 4.1 | 8.8 |
| `map_batches`, tasks | 0.8, 0.9 | 3.1, 4.0 | 1.4 | 9.4 |
| `map_batches`, actors | 0.8, 1.1 | 4.3, 6.2 | 1.6 | 14.3 |
| `groupby` | 2.5, 2.9 | 5.0, 6.0 | 2.9 | 9.3 |
| `join` | 2.7, 5.4 | 10.7, 10.3 | 3.6 | 13.5 |
| `sort` | 3.5, 5.1 | 9.1, 7.5 | 4.4 | 17.8 |
| `random_shuffle` | 2.7, 4.0 | 5.0, 7.0 | 3.7 | 11.8 |
| `iter_batches` | 1.1, 1.5 | 3.5, 5.4 | 1.4 | 7.4 |
| `write_parquet` | 2.2, 3.3 | 5.5, 7.6 | 2.2 | 7.5 |
| `groupby`, 1,000 partitions | 6.3, 10.9 | 18.7, 29.2 | 9.8 | 52.6 |
| `join`, 1,000 | 8.5, 13.8 | 26.5, 48.7 | 10.1 | 81.8 |
| `sort`, 1,000 | 16.4, 29.0 | 64.6, 82.5 | 17.6 | 101.3 |
| `random_shuffle`, 1,000 | 10.1 | 156.9 | 14.9 | 138.1 |

The prototype, with no patch for speed, took 13.9, 14.8, 32.6 and 13.3 s for the last four. Only `random_shuffle` makes a
million objects, so only it gains much from our core. The others spend their time in Data's own Python.

| Change | What showed it | Gain |
|---|---|---|
| A scheduling step ends at the first new output, and not after 0.1 s | Reading the loop | `groupby` 13.9 to 9.1, `join` 14.8 to 10.7. `sort` read 38.0, which is worse. |
| The zygote imports Data | 12 of the workers' 53 s in `sort` | The first read 3.7 to 2.1, and an actor pool 2.6 to 0.8 |
| Reducers' shared arguments are put once | 8 of the loop's 16 s in `groupby` went on submitting | With the next row, `groupby` 9.1 to 6.3 |
| A node's last map is divided among its CPUs ([since removed](unlike-blocks.md)) | Maps were 28 of `sort`'s 42 s, on one core | `sort` 38 to 16 |

The last three were made together. An attempt to remove each change by itself met a load of 300: `groupby` took 6.9 to 7.9 s
and `sort` 17.5 to 21.1 s whichever was missing, and two runs did not end in 90 s. It confirmed only the zygote's gain, so repeat it.

## Writes

Data names a file after its task, so a retry overwrites it, and no row is doubled. But an attempt that wakes late opens that
file again, and is then halted. That was reasoned, and never seen in a run. Files in a shared folder are therefore staged as
[the other libraries'](writers.md) are. The attempt's folder is in the task's result, so it too goes in the rerun note.

## Tune and Train

Both are placement groups and actors, so their adapters change little.

- **Devices.** Train imports Ray's accelerator modules for a few constants. Those modules can ask a cloud's metadata
  server for a TPU, so they have stand-ins.
- **The session's folder.** Ray's has one path on every machine, and stays for ever. Each process works out that path for
  itself, so a worker uses a folder that its node removes with the job, and the driver uses a temporary one.
- **No cleaner.** Train starts an actor that polls the state API each second, and removes the group if it cannot find the
  controller. Here each poll would ask every node, and a group ends with its creator anyway.
- **Work that a trial has no room for.** Tune refuses it through a hook on every launch. We call the hook when a template is
  built, so a call pays nothing. Its message therefore does not name the function.
- **A trial's last reports.** The end of a trial can overtake those of a training run inside it, and one was lost under load.
  The adapter puts a mark behind them in their queue, and waits for that.

On four cores of a busy machine, `bench/tune_and_train.py` took 59 to 90 s for 200 trials, where Ray took 188 to 235 s.
Its training with a node killed took 75 to 76 s, and 91 to 99 s on Ray. Over 40 s of either is Train's own polling.
