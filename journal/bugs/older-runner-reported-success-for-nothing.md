# An older runner reported success for nothing

## How it showed

A node whose Python had the package of a92818d listed each submitted job as succeeded, and ran none.

Found by a black-box test of upgrades.

## The cause

The node ran `treadle._job_runner` as a script. Its arguments had changed, and the older script exits with 0 if none of its patterns match.

## The fix

The node calls a function that no older release has, and fails the job with advice if that is missing. The script refuses unknown arguments, such as an older node's.

## The cost

None.

## The test

`tests/operations/test_mixed_releases.py`.
