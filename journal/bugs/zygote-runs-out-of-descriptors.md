# Nested tasks used up the descriptors of a zygote

## How it showed

With 1,024 descriptors, a few hundred nested tasks ended in `WorkerCrashedError`.

Found by the independent review of a92818d.

## The cause

The zygote kept two pipes open for each worker, in order to read what the worker printed just before a crash.

## The fix

Once those pipes take half of its descriptors, the zygote keeps no more of them. The limit on waiting tasks also keeps most
such jobs to a few dozen workers.

## The cost

The last words of the workers beyond that number are lost if they crash. The node still needs one descriptor for each worker.

## The test

The last test of `tests/faults/test_unfit_nodes.py`.
