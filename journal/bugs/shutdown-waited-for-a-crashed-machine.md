# A shutdown waited for a machine that had crashed

## How it showed

One of three machines had crashed. The idle cluster was then stopped with SIGTERM, and neither of the other nodes exited. With the
systemd unit, `systemctl stop` would have hung for an hour, or for good on one of two machines.

Found by an independent tester of operations.

## The cause

A crashed machine is only ever silent, and a silent node may come back to take the job history. So the others waited for it.

## The fix

After SIGTERM, a node that has nothing else to wait for, and no running node to give its records to, leaves once they are in its
`--history-dir`. The systemd unit now names that folder, which is where the history already was.

A node without that option still waits, as it does for an object's only copy. Its folder may be a pod's scratch space, and it may
itself be the one that is cut off, so leaving could lose records.

## The cost

Records that only such a node has are missing from the history until it is started again.

## The test

`test_a_cluster_with_a_silent_node_can_be_stopped_if_its_history_is_on_a_lasting_disk`, in `tests/faults/test_job_history_faults.py`.
