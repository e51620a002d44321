# The copies on a dead disk were never replaced

## How it showed

Every read of one disk gave `EIO`. 50 s later ONE COPY showed nothing and no copy had been made, and a restart of the other
holder lost all 20 results.

Found by the independent review of a92818d.

## The cause

An I/O error is rightly no proof of damage, so it deleted nothing. But only a deletion told the other holder to repair.

## The fix

A piece whose reads have failed for 15 s, or whose whole disk has, is marked as unreadable. That is a gap like damage, so the
other holder counts the stripe as short and copies it. The piece is kept and tried again, and counts again once it can be read.
A verification reads memory and disk in separate jobs, since reading memory once made a dead disk look readable.

## The cost

A disk that stalls for over 15 s has everything on it copied, and the surplus copies stay until their objects are freed. A disk
that recovers is read through once.

## The test

The last two tests in `tests/faults/test_bad_disks.py`. The simulator's seeds from 8,000,000,000 have lasting read errors, and its
oracle checks that those replicas are replaced.
