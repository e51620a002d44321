# A silent user of an actor keeps its GPU

## How it showed

A task used an actor with a custom resource, and its node froze. After the retry the driver dropped the actor, and the next one had not started a minute later.
While resources were lent, the program took 48 s.

Found by a tester of placement groups.

## The cause

The frozen worker's handle keeps the actor for an hour, and [only CPUs are lent](../exclusive-resources.md).

## The fix

Still open. `why` now names the job. The actor is neither halted, superseded nor given up on, so no promise allows killing it. That the silent
attempt has been superseded proves too little: handles are counted by process, and that worker may have kept or passed on its own.

Commit 8d8b92d4 killed such an actor if it had a restart left, and put the restart off until a user was back. It worked, and a review took it out: the actor, its node and its owner all
answered, so a pause of some other process destroyed a healthy actor's state. That would have been a new exception to the promises, where the bug costs only time.

## The cost

A GPU idles until the actor is killed or the machine is forgotten, for up to an hour.

## The test

`tests/known_issues/hang/silent_user_keeps_an_actors_gpu.py`.
