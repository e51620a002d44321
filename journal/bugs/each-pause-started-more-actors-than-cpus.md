# Each pause of a driver started more actors than there were CPUs

## How it showed

After each pause of 20 s, two more of a job's waiting actors started on a node with two CPUs, and stayed.

Found by a black-box test of the actors.

## The cause

The loan of a silent owner's CPUs lasted until the tick after its return, and its constructors came before that.

## The fix

The loan ends as the lease is granted.

## The cost

None.

## The test

`tests/fixed_issues/each_pause_of_a_driver_starts_more_actors_than_cpus.py`.
