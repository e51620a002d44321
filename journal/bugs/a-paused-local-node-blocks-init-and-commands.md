# One paused local node misled init, and made commands hang

## How it showed

With the latest of three nodes paused, `init()` silently started a private node. Once callers had filled that node's
queue, every command that asks all nodes hung.

Found by the independent review of a92818d.

## The cause

The address "auto" meant only the latest node, and `init` took any failure for the absence of a cluster. The `connect`
of a Unix socket had no timeout.

## The fix

"auto" goes on to other local nodes with the same key, `init` starts a node only if no local node exists, and `connect`
has the caller's timeout.

## The cost

An unanswered "auto" takes up to eight seconds longer to fail.

## The test

The two tests of `init`, and the test of a filled queue, in `tests/operations/test_truthful_commands.py`.
