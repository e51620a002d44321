# Writers, streams and the generator's window

A tester who wrote none of them read these parts at fe0f9035, and tried them on real processes, beside ce3a812a. The machine was busy, and each time is of one run.

## What broke, and was fixed

| Finding | Entry |
|---|---|
| Modin's `mode="a"` lost the earlier rows, and `delete_matching` doubled them, in silence. | [modins-append](../bugs/modins-append-replaced-its-files.md) |
| With `link/..` in its path, a Zarr array read back as zeros, and Daft overwrote another folder. | [parent-of-a-link](../bugs/output-went-to-the-parent-of-a-link.md) |
| An async stream ended in silence after a timeout. | [async-stream](../bugs/async-stream-ended-early-after-a-timeout.md) |
| A write hung while an actor held one machine's CPUs. | [write-waited](../bugs/write-waited-for-a-cpu-on-every-machine.md) |
| Waiting reducers held back unrelated tasks. | [reducers-held-back](../bugs/reducers-held-back-an-unrelated-reader.md) |
| A cancelled generator kept its actor for 13 s. | [cancelled-generator](../bugs/cancelled-generator-waited-for-its-window.md) |

## What broke, and was left

- On two machines with no shared disk, 41 of 42 cases of Dask's Parquet and CSV writes failed, as they should. Five raised `FileNotFoundError` from a commit on the wrong machine,
  and hidden folders stayed. Refusing at once would also refuse a cluster whose odd machine runs only actors, which works.
- There Zarr is written rightly. But a task that *reads* it on the other machine gets fill values, since that is what Zarr makes of a missing chunk.
- Daft's `partition_cols=["path"]` raises Daft's own `AmbiguousReference`. It worked when the driver wrote. We did not try it on Ray.
- A stream's task fails for the loss of an input that it has read, as [its design](../streamed-inputs.md) says. The owner would have to learn how far the task has got.

## What held

- Dask and xarray on three nodes, for 200 s on a folder and 200 s on a mock of S3, with relative paths: overwrite and append with `partition_on`, a single CSV and its append, and Zarr's
  append, region and change in place. Workers were killed 83 times and nodes 27 times, and there were 14 pauses of 19 s. All 123 outputs were exact, none changed later, and no hidden folder
  or upload stayed. Appends to gzip files raised `IndexError` when named by `*`, even with no fault. Named by a list they held, in a run of 30 s.
- Daft: overwrites of about 30 odd paths, odd partition values, two writes to one folder, a read during a write, and an append to its own source. A double slash in a key on S3 gives an
  error, and `S3://` in capitals keeps the old files. Daft's own engine keeps them in both cases.
- Streams: 13 in one call, values from 0 to 70 MiB, repeated refs, and 20 cancelled readers. Read-ahead: threads, dropped refs and repeated gets.
- Trees, chains and rounds of list readers, and lists of actor handles, took as long as before. Ten stages of 16 took 0.3 s against 0.1, and a barrier of 20 on four CPUs 6.7 s against 0.1.
- Generators that yield refs to tasks which need their own CPUs, and ones whose node is drained or whose backup is killed or paused. At 40 Mbit/s, 30 MB took 6.1 to 6.5 s with or without the window.

Not tried: real S3, NFS, Daft and Modin under random faults, and a halt during a generator's wait.

## The simulator

Seeds 700 to 3,199 passed. Seed 915 fails at 53c32150: a freed input is computed again for a result whose only copy was killed, which is right. The oracle had never seen that input saved.
With 71e2fbbc applied, the same rerun happens at the same instant, and passes. Seed 909 passed on all eight commits that we tried, so its one failure is not explained.

## The tests that were changed

| Test | Verdict |
|---|---|
| The paused reader's extra retry, in `test_a_transient_loss_reaches_waiters_and_spends_no_retry` | Rightly changed: the promises let a task with no retry left fail when its node is given up on. One retry pays for the `KeyError` and one for the node, so none is spare. |
| Modin's and Daft's writers in `test_as_ray.py` | Rightly replaced, since they demanded that the driver write. Only `make check-libraries` tests Daft's staging. |
| `test_a_commit_in_an_object_store_takes_names_literally`, and the test of late attempts | As strict, and stricter. |
| `test_python_layers.py` | It allows one more import, for adapters that now use the public API. |
