# Two fault tests could fail by chance

## How it showed

`test_the_main_job_is_right_after[freeze-a-worker]` timed out while it looked for a worker, at a load of over 100.
`test_a_result_that_holds_a_set_of_instances_which_nothing_tells_apart[2]` got a value from a rerun, in about 2 of 100 runs.

Found by the full test suite on an overloaded machine.

## The cause

The drill looked only at pids above the driver's, and so missed every worker once pids had wrapped round. That it happened in this run is not proved.

The second test assumed that a rerun never has the same bytes. The search for the set's order singles out one of a limited number of members, so it can.
With the worker's pid added to the result, none of 356 reruns was accepted.

## The fix

The drill compares pids modulo their limit. The second test logs a digest of each run's pickle, and fails if an accepted rerun has another one.
In about 200 runs it accepted one, with the same digest.

## The cost

None.

## The test

Those two tests.
