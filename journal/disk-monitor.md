# One judge of the disk, and which errors cost a copy

**The problems.** Every error from a spill file was taken for corruption, so a node with no free descriptor deleted intact copies.
And four detectors judged the disk: one for reads, one for spills, one to tell owners, and one for workers that did not start. Three of them
saw only whole jobs, so they allowed a second for each 20 MiB in hand. With more than 240 MiB in hand, that broke the promise of 30 s.

**Errors** (60e4eff). An I/O job's error is typed. A missing file and a short read are `Damaged`; all else is `Transient`. Only
`Damaged` or a failed checksum drops a copy, and only if the file that was read is still the copy's file, since compaction may have
replaced it. After a transient error a read tries the other holders, and then asks again after 0.25, 0.5, 1 and 2 s. We first left the retries to
the owner. But a miss starts the whole list of inputs again, and a read of gigabytes might then never finish on a disk that fails now and then.

The price is that a file which gives `EIO` for ever is never replaced. Its readers use the other copy.

**Stalls** (c2c4586). The shell reads and writes in steps of 512 KiB and reports progress twice a second, so no allowance depends on size.
`DiskMonitor` has two thresholds. A read with no progress for 3 s fails as a transient error, because trying another copy costs little.
After 5 s the disk is not waited for at all, which costs more: readers miss, owners are told how long ago the disk was last good, new copies are
refused, and tasks and actors that wait for a worker are handed back.

A stall is now just a transient error. That removed the `hurried` flag on fetches, the deadline of each answer, and the separate wait for a last copy.

Only this design was built. We meant to have a single clock for the whole disk, and gave that up on paper for two reasons. A frozen file
system blocks writes and serves reads, so reads must not vouch for writes. And the kernel's cache can answer some reads while another hangs, so each read
has its own clock too. Before, such a disk never counted as stalled.

**To check it:** `pytest tests/test_spilled_reads.py`, and `pytest tests/test_faults.py -k "disk or turn"` as root. On 2f282e7 the tests with no free
descriptor and with failing reads lose their objects, and the actor on a stalled disk never starts.
