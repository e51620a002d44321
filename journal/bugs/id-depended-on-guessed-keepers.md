# A succeeded id ran again after a restart, and new ids were refused after three lost machines

## How it showed

After a restart of all nodes, four of seven were back, and an id that had succeeded ran a second time. In another cluster the three first keepers of the history had been lost one by one and replaced, and every id was refused.

Found by a black-box test of submitted jobs.

## The cause

A census worked out from the present membership which nodes had the history. After a restart that lists too few nodes, and after losses too many.

## The fix

Before a command with an id begins, every node notes that start, in memory and as an empty file. It notes a success too, since a keeper that died early has an old copy of the record. A node that joins is given the list. A census refuses an id if it finds a start whose record no node has, unless a full history has dropped it, or a success that no record shows.

## The cost

One more message to each node, and one synced file on each, for every start and every success of an id. An id whose record is lost for good stays refused, where it used to run again.

## The test

The first three tests in `tests/faults/test_ids_under_faults.py`.
