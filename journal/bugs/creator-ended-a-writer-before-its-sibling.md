# An actor's end ended a writer before its sibling had flushed

## How it showed

A coordinator had a writer, and a producer that handed its last batch to the writer in `__ray_shutdown__`. When the
coordinator was dropped, the batch was lost in 52 of 60 runs.

Found by an independent tester of the fixes.

## The cause

Since [an earlier fix](actors-end-halted-its-actors.md), the coordinator asked all its actors to exit at once.

## The fix

An actor ends once nobody is left who may call it on their own way out (`owner/actors/end_order.rs`). Those whose handles no
other worker has go first. When their processes have exited, those go that no other of the creator's actors may call, a whole
cycle at a time. The creator's process stays until theirs have exited, so the rule holds for grandchildren too. Their names
are released at once, as before. A creator that is replaced or out of time still ends its actors at once, since their
resources are wanted.

## The cost

An actor keeps its resources, and serves calls, until its turn. Each turn can take up to 50 s, as when an ended actor has a call
that never returns. A creator's process stays for up to 50 s after its last actor has ended, and a drain waits for it. It
usually stays for one or two ticks more than before, and keeps its own resources for one of them.

## The test

`test_the_actors_of_an_actor_end_after_those_that_may_call_them`. Names are [now kept](../actor-endings.md) until the end.
