# A result that no rerun could repeat had one copy

## How it showed

A deterministic task with `copies=1` returned 300 KB and a subtask's ref. One restart of its node lost the result for good.

Found by a black-box test of reruns.

## The cause

`copies=1` counts on a rerun, which must give the same bytes. A ref that a run makes has another id each time. A set of hundreds of alike
instances, or one that is nested too deep, has another order.

## The fix

The node gives such a result two copies before it is reported. It sees the refs itself, and the worker tells it of a set that it could not order.

**The rest is open:** the result is lost if both copies go. Giving a rerun's refs the old ids would let two processes own one object.

## The cost

Such a result takes twice the room, and waits for its second copy. So does one that merely passes on a ref of a third worker's.

## The test

`tests/faults/test_doubtful_reruns.py`, and `test_a_result_that_holds_a_set_of_instances_which_nothing_tells_apart`.
