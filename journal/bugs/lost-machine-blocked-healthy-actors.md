# A lost machine blocked actors on healthy ones

## How it showed

An actor answered no call once the reader of its generator had lost power. A retry waited for ever for the GPU of its
first attempt's actor. An actor whose last handle was gone kept its CPU for an hour while an unrelated node was silent.

Found by the independent review of a92818d.

## The cause

Backpressure, an owner's actors and a dead borrower's handles all waited for proof of death, or for an hour of silence.

## The fix

Nothing is ended on silence. A generator whose reader has been given up on runs on while others' calls are queued, and
its items do not count against its actor's limit. An actor lends all its resources once its lease has gone unanswered
for 15 s, or once only dead or silent processes have had handles for 32 s, and takes them back afterwards.

It then starts no call while a running task still has one of its GPUs or custom resources, because a fault may cost time
but must not break an exclusion. Two borrowers are not waited for, since that could last for ever: an actor, and a task
that is blocked, perhaps on this very actor. For those, lending, keeping the actor's state usable and exclusion cannot all
hold. Sharing is the only outcome that neither hangs nor destroys state.

## The cost

After a long silence an actor's calls may wait for a task, and two actors may share a resource. A silent reader's
items pile up while its generator runs on. `ActorUnreferenced` is a new message.

## The test

The tests of silence in `tests/actors/test_actor_resources.py`, which also check the state and the items after the
silence, and `test_in_a_silence_only_what_can_be_replaced_is_killed_for_its_resource`. Lending has since been [replaced](../exclusive-resources.md).
