# A task was run again minutes late

## How it showed

In the check at 34fc6939, a remote driver submitted a task of 1.2 s, with `num_cpus=0` and `SPREAD`, during packet loss. It started
3 s after the loss had ended, and its worker recorded nothing more. Its two siblings ended as usual. It was run again 175 s later,
as the driver's machine woke from a suspension. Its waiter had no error meanwhile.

In the same run, tasks that need two CPUs waited 44 s while thousands of smaller ones ran, and an actor's call ran 33 s after a node
had been frozen. One call failed with `OutOfDiskError` during that freeze, although no disk had been filled on purpose.

Found by the black-box check.

## The cause

It is not known, nor whether the first worker died or hung. No read was involved.

## The fix

**Still open.** The run already had the fix for [starvation in the owner's queue](later-tasks-starved-an-earlier-one.md). Nothing else
has been tried.

## The cost

None yet.

## The test

There is none. The run was `python -m check run --seed 1837 --seconds 300 --nodes 2 --only lose-large freeze-node suspend`.
