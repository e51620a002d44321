# A drain killed a restartable actor for its own names

## How it showed

An actor with unlimited restarts made a named group in its constructor, and had a task running in it. After a drain, the new instance found the name taken, and the
actor was dead for good. A named actor with a call under way did the same, and a drained task with a named group failed in five of six tries.
Found by a black-box test of drains.

## The cause

A halted actor is restarted at once, but its process stays for the tasks that it submitted, and keeps its groups, its actors and their names.

## The fix

A restart or a retry that fails for a taken name runs once more when the earlier process has gone, and the driver is warned.

Waiting at the claim would hang a constructor that catches the error and uses the holder. Giving the name to the new instance would let the old one's tasks
[find the wrong actor](restart-finds-its-childs-name-taken.md).

At first the wait had no limit, so callers hung if the earlier process had left an endless call. Found by a black-box test of this fix. It now ends after 45 s.
**Still open:** the last attempt fails if the earlier process stays for longer than that.

## The cost

The actor's callers wait for up to 45 s. A restart or a retry whose name belongs to somebody else runs twice before it fails.

## The test

`tests/faults/test_names_of_earlier_attempts.py`, and `tests/fixed_issues/hang/drained_actor_waits_for_ever_for_its_own_childs_name.py`.
