# An interrupted call was overtaken on an actor with concurrency groups

## How it showed

`set(old)` met a transient loss and ran again after `set(new)`, if any call in another group had started out of turn, as
a health check does.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A report could say only that every later call had been dropped. If one had started, or if the worker had ever reordered
its queue, nothing was dropped.

## The fix

The worker always drops the caller's calls that have not started, and the report lists those that have. The caller sends
the others again in order. The same holds for a call whose input fails its checksum.

A call that is retried by `retry_exceptions` has had its turn, and later calls still pass it, as in Ray. A call in doubt
is only ever sent to a new instance, ahead of its caller's later calls, and the oracle checks that.

## The cost

The caller's calls in other groups wait for the interrupted call too. `AttemptReport` has a list in place of a flag.

## The test

`test_an_interrupted_call_is_not_overtaken_although_calls_in_another_group_have_run`.
