# `treadle drain` gave up on a slow removal, and still succeeded

## How it showed

`test_drain_returns_when_the_nodes_folder_is_free` failed in CI: the command exited with 0 while the node's spill folder was still there.
The test does not show the command's warnings, so the cause is inferred. The node logged no failed removal, and the same test took
22 s beside several builds, on a disk that discards each freed block at once. With the removal delayed by 35 s, it fails every time.

Found by the tests of the command line, on a busy disk.

## The cause

The command waited for the removal with the time limit of an ordinary request, 30 s, and then returned with a warning. A script that goes on
to start a node in that folder reads only the exit status.

## The fix

The command waits for up to ten minutes, and says every 5 s what it is waiting for. The limit is for a node that hangs, or whose machine
goes just then. With `--deadline` it waits until the deadline, and for at least 30 s as before.

## The cost

If a node is frozen or cut off during the removal, the command takes ten minutes instead of 30 s. After either limit it still
only warns, because the drain itself has succeeded.

## The test

`test_drain_waits_for_a_disk_that_takes_over_half_a_minute_to_free_the_folder` in `tests/operations/test_cli.py`. The test that failed is unchanged.
