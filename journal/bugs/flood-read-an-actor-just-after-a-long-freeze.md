# The flood read an actor just after a freeze that had become long

## How it showed

Found by CI. `flood.py --freeze-node` ended with `ActorUnreachableError`, in one of three runs since tasks stopped being repeated early.

## The cause

The script freezes a node until the other waiters have finished. That took 2 s while the node's tasks were started elsewhere after 2 s. It now takes 15 s, so the node is given
up on. The script then read that node's actor at once, whereas the promise is that it answers within 5 s of the thaw.

## The fix

None in the product. The old case declares its tasks idempotent, and so has its short freeze again. A twin runs by default, and accepts that error only after a
freeze that was long enough to be given up on, and only for 5 s.

## The cost

One more test, of about 20 s.

## The test

`tests/scale/test_storms.py`, with `--freeze-node`.
