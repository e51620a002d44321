# A task ran another Python in a checkout that everyone can write to

## How it showed

A node was started from a virtual environment in a folder of mode 777, as CI checkouts often are. A task that ran
`python`, or another program of that environment, got the next one on the `PATH`, with no word to its driver. Entries of `PATH` and `PYTHONPATH` in a job's
`env_vars` were left out with no word either.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The node left the environment's folder out of `PATH`, although it ran its own workers from there.

## The fix

A search path keeps an entry whose weak spot is also that of the node's Python, since leaving it out protects nothing.
`env_vars` keeps the node's own entries, and the driver prints a warning for each other entry that is left out.

## The cost

None.

## The test

`test_the_place_of_the_nodes_own_python_stays_on_its_path` and `test_a_job_is_told_what_its_search_path_has_lost` in
`tests/operations/test_local_strangers.py`.
