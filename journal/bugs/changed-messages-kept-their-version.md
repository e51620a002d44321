# Old and new builds did not refuse each other

## How it showed

A node of dbb4a843 accepted a newer driver, logged a malformed message, and the driver's `get` timed out.

Found by an independent tester of the fixes.

## The cause

Several fixes had changed messages, and the protocol's version was still 13.

## The fix

The version is 14.

## The cost

All nodes and drivers must be upgraded together.

## The test

`make check-versions OLDER=dbb4a843` passes its 12 cases. The CI does not run it, and it was not run without the fix.
