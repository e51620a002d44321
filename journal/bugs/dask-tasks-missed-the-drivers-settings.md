# Dask's tasks missed the driver's settings

## How it showed

Money was rounded half to even although the script had set `ROUND_HALF_UP`, and an option of pandas had no effect.

Found by an independent review of 0.1.0.

## The cause

Dask's threads share the process and copy its context variables. A worker has neither.

## The fix

`_dask/settings.py` has one table of the settings that are read when a graph is computed, and applied around each of its
tasks. They are part of the remote function, so they travel once for each kind of stage, and a rerun has them too.

- Sending every value would make each worker import pandas for a graph of plain calls, so only changes are sent. The first
  version still did that, because importing Dask's frames changes one of pandas' options.
- A warning filter names a class. Pickling it would import its module in every worker, pytest's included, so it is matched by name.
  The first version used the qualified name, which a local class loses when it is pickled.
- The environment as a whole is not sent: much of it describes one machine, and some of it is secret. Nor is the state of the global
  random generators, which on Dask's threads depends on the order of tasks.

## The cost

About 0.25 ms for each graph, and 20 to 50 µs for each task, in CPU time on a busy machine. A warning that is shown once for each
place is shown once for each task. A setting that cannot be pickled now fails the graph.

## The test

`test_tasks_have_the_drivers_settings_and_leave_none_in_their_workers` and the test after it, in `tests/libraries/test_dask.py`.
