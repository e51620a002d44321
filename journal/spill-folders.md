# A node spills to a disk, and counts files in memory as memory

## The problem

A node with 768 MiB and its folder on a tmpfs saved about 89 results of 8 MiB, and was killed by the kernel as they were read, in five
runs of five. The default folder is under /tmp, which is a tmpfs on many systems. Three other assumptions about a node's place were found by reading.

## The options

Only the last was built.

- **Refuse to start** on a tmpfs. A container may have nothing else, and small jobs never spill.
- **Never spill there.** That wastes the room between the store's size and what is safe.
- **Move, and otherwise count.** With no `--dir`, spills go to /var/tmp. A folder in memory has room only while half of every limit stays free.

## The choice

With the state folder on a tmpfs, all 192 results are now kept. With `--dir` there, the later ones are refused, and the earlier ones are read back.
Folders in /var/tmp outlive a reboot, which the discovery entries do not. So each such start, and `treadle down`, removes those that no node has locked.

| Assumption | Now |
|---|---|
| A write reports a full disk. NFS may do so only in `close`. | `close` is checked. The test preloads a `close` that drops the bytes. No real NFS was run. |
| A reserve of 2 GiB is enough. Kubernetes evicts a pod at 10% or 15% free. | In a pod the reserve is 16%. Everywhere, it would leave a laptop with a fairly full disk no room to spill. |
| The machine's memory is the node's. Slurm does not enforce what it allots. | The defaults follow Slurm's variables, and the scripts ask for memory. |
| A GPU in /proc can be used. A pod sees those of its host. | Only a GPU whose device opens is offered. This ran only on a mock. |

## Wrong guesses

A ramfs reports no size, so it had counted as a disk without limit.

## Measuring it again

```sh
pytest tests/faults/test_spill_folders.py
```
