# Damage to one object lost its neighbours

## How it showed

A call returned eight values. A bit of the first was flipped on one node, and a bit of the second on the other. Each still had
an intact copy, but they were lost for good, with the values beside them.

Found by the independent review of a92818d.

## The cause

A failed checksum removed the whole part that held the piece. The simulator's oracle had been changed to count damage in the
same way, so it saw nothing wrong.

## The fix

The store marks the one piece, and then reads the part piece by piece to find any others. It goes on serving the rest. Holders
tell each other their gaps, and a replica counts for a holder only if it has every piece that the holder has. A repair sends
only sound pieces, first to the holder that lacks some, which keeps just those. The owner judges a damaged piece apart from
its stripe, so a piece that is bad in both replicas is lost alone. The oracle counts damage by the piece again.

## The cost

Damaged bytes take room until their record is freed or compacted. `ReplicaGaps` and `DamagedPieces` are new messages, and a
repair and its announcement list the gaps.

## The test

The first two tests in `tests/faults/test_bad_disks.py`, and the simulator's seeds that flip bytes.
