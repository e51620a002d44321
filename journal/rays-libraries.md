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
