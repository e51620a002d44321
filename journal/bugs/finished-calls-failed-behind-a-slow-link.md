# Finished calls failed when their actor exited behind a slow link

## How it showed

A remote driver on a slow link made 1,500 calls to an actor of another's, which then exited. Hundreds of calls that had returned gave `ActorDiedError`.

Found by a black-box test of the actors.

## The cause

The creator's news of the end overtook the results, and the caller waited only 4 s for those. The node's promise to answer was queued behind them.

## The fix

After 4 s the caller asks the node, and gives its calls up only on the answer, which comes behind every result.

## The cost

One more round trip before such calls fail.

## The test

`tests/fixed_issues/finished_calls_fail_when_their_actor_exits_behind_a_slow_link.py`.
