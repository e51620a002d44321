# A rerun goes back to the disk that cannot be read

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), a node could not read its spilled files for 38 s. Five results with
their only copies there were computed again. One rerun was placed on that node, and `get` of it raised `ObjectFetchTimedOutError`.

## The cause

It seems that the placement of a rerun does not avoid the node whose copy could not be read. That was not traced in the code.

## The fix

It is not fixed, and no fix has been tried.

## The cost

The error is not final, and the value comes back when the disk does. A task that prefers that node had not been computed
elsewhere after 45 s.

## The test

`tests/known_issues/promise/rerun_goes_back_to_the_unreadable_disk.py` is expected to fail.
