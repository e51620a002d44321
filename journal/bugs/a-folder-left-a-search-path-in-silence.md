# A folder left a search path in silence

## How it showed

A submitted command made the folder under /tmp that its `PYTHONPATH` named, and imported the node's version of a package
with no warning.

Found by a black-box test of a job's surroundings.

## The cause

A place that another user could make is left out, but only places that already existed were reported.

## The fix

Every place that is left out is reported, the user's own site-packages included.

## The cost

More warnings. The folder is still not used, since anybody could make it first.

## The test

`tests/api/test_surroundings.py`.
