# A function with a `working_dir` could not be called after a restart

## How it showed

After both nodes had been restarted, every new call of a function with a `working_dir` in its decorator failed with `RuntimeEnvSetupError`.

Found by an independent tester of the clients.

## The cause

The function keeps the ref of its archive, which had been lost. A driver kept the bytes of [only its job's archives](lost-working-dir-ended-its-job.md).

## The fix

A driver keeps the bytes of every archive that it packs, for as long as that archive is in use.

## The cost

That takes up to 512 MiB of the driver's memory. An archive beyond that, or one that a task has packed, can be lost like any `put`.

## The test

`test_a_function_with_a_working_dir_can_be_called_after_every_node_was_killed`, in `tests/faults/test_lost_code.py`.
