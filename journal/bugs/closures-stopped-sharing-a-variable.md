# Two closures stopped sharing a variable

## How it showed

A pool's initializer called a setter, and the getter still gave the old value. A task that was given both saw the same.

Found by a black-box test of `Pool`.

## The cause

Cloudpickle gives each function cells of its own.

## The fix

A cell is pickled as an object, so it keeps its identity within a value, and across a pool's parcels.

## The cost

A few bytes for each cell.

## The test

`tests/serialization/test_generated_values.py`: `test_two_closures_still_share_their_variable`.
