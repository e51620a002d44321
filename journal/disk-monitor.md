# One monitor judges the disk, and only damage costs a replica

## The problem

Every error from a spill file was taken for corruption, so a node with no free descriptor deleted intact copies. And
four detectors judged the disk: one for reads, one for spills, one to tell owners, and one for workers that did not
start. Three of them saw only whole I/O jobs, so they allowed a second for each 20 MiB outstanding. With more than
240 MiB outstanding, that broke the promise of 30 s.

## The options

Only one design was built, and no times were compared. We meant to have a single clock for the whole disk, and gave that
up on paper for two reasons. A frozen file system blocks writes while it serves reads, so a good read is no evidence for
writes. And the kernel's cache can answer some reads while another hangs, so each read needs its own clock too. Before,
such a disk never counted as stalled.

## The choice

**Errors** (60e4eff). A missing file and a short read count as damage, and every other I/O error is transient. Only
damage or a failed checksum drops a replica, and only if the file that was read is still that replica's file, since
compaction may have replaced it. After a transient error, a read tries the other holders, and then asks again after
0.25, 0.5, 1 and 2 s.

The price is that a file which gives `EIO` for ever is never replaced. Its readers use the other copy.

**Stalls** (c2c4586). A node reads and writes in steps of 512 KiB and reports progress twice a second, so no allowance
depends on size. The disk monitor has two thresholds. A read with no progress for 3 s fails as a transient error,
because trying another copy costs little. After 5 s the disk is not waited for at all, which costs more: reads fail,
owners are told how long ago the disk was last good, new copies are refused, and tasks and actors that wait for a worker
are handed back.

A stall is now just a transient error. That removed a fail-fast flag on fetches, a deadline for each answer, and a
separate wait for an object's last replica.

## Wrong guesses

We first left the retries to the owner. But a failed read makes a task fetch its whole list of inputs again. So on a
disk that fails now and then, a read of gigabytes might never have finished.

## Measuring it again

On 2f282e7 the tests with no free descriptor and with failing reads lose their objects, and the actor on a stalled disk
never starts.

```sh
pytest -k test_spilled_reads
pytest -k "test_faults and (disk or turn)"    # as root
```
