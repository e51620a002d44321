# An actor shares what it lent with another actor

## How it showed

An actor had a node's only licence, and its driver was paused until another job's actor had borrowed it. Once the driver was
back, both actors answered calls. A task that has borrowed, and is blocked in `get`, shares in the same way.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

[An actor lends its resources during a silence](lost-machine-blocked-healthy-actors.md), and afterwards waits only for borrowers that
are running tasks.

## The fix

Lending other jobs only CPUs was built and undone. One lost machine then kept its job's GPUs from every other job for an hour,
which is [an earlier bug](lost-machine-blocked-healthy-actors.md), and less than the documents promise.

It was then thought that within one job no rule can close it. Say that a task has created an actor with the only GPU, and that the
task's worker falls silent. Its retry creates the same actor. If the retry does not get the GPU, it waits for a silence that may
last an hour, although promise 7 says that it is computed again. If it does, and the silence ends, there are two living actors
with state, and either may be called at any time. Ending one destroys state that no fault has touched. Making one wait for the
other can hang, since an actor need never end. The same holds of a borrower that is blocked, perhaps on the lender.
So sharing is the only outcome that breaks none of the seven promises.

That overlooked that the silent attempt has been superseded, so nobody can want its actor. Now [nothing but CPUs is lent](../exclusive-resources.md),
and such an actor is killed.

## The cost

A GPU can idle until a silent job is stopped.

## The test

`test_in_a_silence_only_what_can_be_replaced_is_killed_for_its_resource`.
