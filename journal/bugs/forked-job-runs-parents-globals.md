# A job in a forked child ran its parent's globals

## How it showed

A `multiprocessing` child set a global, started its own job and called a remote function. The task saw the parent's
value.

Found by the independent review of a92818d.

## The cause

The child inherited the parent's pickle of the function, because only `shutdown` reset the caches of a session.

## The fix

A fork resets those caches in the child.

## The cost

None.

## The test

`test_a_job_in_a_forked_child_sends_that_childs_globals` in `tests/api/test_fresh_code.py`.
