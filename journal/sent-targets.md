# A copy of a target or an array must lead to the same place

## Delayed targets of Dask's `store`

The driver writes a target in place, but a delayed call gives it only a copy. b26e5de2 guessed which calls belonged to the target, ran
those in the driver, and compared digests of copied objects after the write. That took 290 lines, and knew the caches of five libraries. It still ran a
loader in the driver, which saw other files and stored 0 for 7. It also raised after a whole write if a target had filled a cache.

| Option | Result |
|---|---|
| Keep guessing, as b26e5de2 does | Each fix had made a new wrong case. |
| Run everything before a target in the driver | The driver may lack the nodes' disks, and would load all the data. Not built. |
| Fill the copy, as a distributed scheduler does | The program's own object stays empty, in silence. Not built. |
| **Run every call on a node, and accept only a Zarr array in a folder or a bucket** | Chosen. Any other delayed target raises before its first write, and is filled if it is passed itself. |

The driver stores the checked array anew. Otherwise a lost result would run `create(overwrite=True)` again in the middle of the write.

## Another Zarr array at the same path

Zarr pickles a path. On a machine with another array there, a task read 8 where the driver had 56, as it does on `dask.distributed`.
b26e5de2 noticed that only by the time of one chunk that Dask had stored.

| Option | Result |
|---|---|
| Compare times, sizes or metadata | Equal copies differ in times, and different arrays agree in all three. |
| Send digests of all chunks | The sender would read the whole array for each pickle, and tasks that write a shared array would fail. |
| Refuse every folder but the sender's | Fails programs that keep an equal copy on each machine. |
| Fetch each chunk from the sender's machine | Right, but a forgotten mount would become a slow job in silence. |
| **Know the sender's folder, and elsewhere have a node of its machine confirm each read** | Chosen, and the only one built. |

The folder is known from the kernel's table of mounts: by the boot, the device and the path within it, or on a network by the source or the inode. The rule
is on the store and not the array, so groups have it too. NFS itself was not run. Two FUSE mounts that give one name for different buckets count as the same.
