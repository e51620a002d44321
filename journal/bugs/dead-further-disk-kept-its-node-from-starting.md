# A dead further disk kept its node from starting

## How it showed

A node that ran well with one dead `--dir` of three could not be restarted.

Found by a black-box test of the store.

## The cause

An error in any folder failed the start.

## The fix

A further folder whose disk is dead, full or read-only is left out, with a warning. Other errors, such as a folder of another user's, still fail the start.

## The cost

A disk that was left out is not used until the next restart. The first `--dir` must still work.

## The test

`tests/faults/test_disk_troubles.py`.
