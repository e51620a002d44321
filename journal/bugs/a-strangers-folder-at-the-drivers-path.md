# Workers imported from a stranger's folder that had the driver's path

## How it showed

A driver on another machine ran from `/tmp/nightly`. Another user of the node's machine made a folder of that name, and
the job's tasks imported its `csv.py`. `treadle submit` likewise ran a stranger's script from the client's folder.

Found by the independent review of a92818d.

## The cause

A worker took the driver's module path and current folder as names, without asking what they led to on its own machine.

## The fix

The driver sends its user and the identity of each folder (`places.py`). A worker, or the runner of a submitted command,
uses a folder only if it is the very one that the driver has, or if nobody but root, the node's user and the job's user
can change it or create it. Otherwise it leaves the folder out, and warns the driver.

At first a folder's identity was its inode and its owner's id, which a stranger's folder on another disk could match. It
now has the names of the user and the group that can write to the folder. If they have none, it has the machine and the
device.

## The cost

The job's settings and a submission have new fields. A separate copy of a project, at the same path on each node and
owned by a third user, is no longer used unless it is named in `PYTHONPATH`. Nor is a shared folder whose owner is a
third user with no name.

## The test

`test_workers_do_not_use_what_a_stranger_has_at_the_drivers_path` and the four tests after it in
`tests/operations/test_local_strangers.py`.
