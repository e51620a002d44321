# A lost machine blocked actors on healthy ones

## How it showed

An actor answered no call once the reader of its generator had lost power. A retry waited for ever for the GPU of its
first attempt's actor. An actor whose last handle was gone kept its CPU for an hour while an unrelated node was silent.

## The cause

Backpressure, an owner's actors and a dead borrower's handles all waited for proof of death, or for an hour of silence.

## The fix

Nothing is ended on silence. A generator whose reader has been given up on runs on while others' calls are queued, and
its items do not count against its actor's limit. An actor lends all its resources once its lease has gone unanswered
for 15 s, or once only dead or silent processes have had handles for 32 s, and takes them back afterwards.

## The cost

After a long silence a GPU or a custom resource may be in use twice, until one of its users ends. A silent reader's
items pile up while its generator runs on. `ActorUnreferenced` is a new message.

## The test

The last three tests of `tests/actors/test_actor_resources.py`, which also check the state and the items after the
silence.

One case is still open: an actor whose owner is back runs calls while the borrower still has its resources.
`tests/known_issues/promise/actor_shares_what_it_lent.py` shows it, and is expected to fail.
