# Unreadable objects held up the repair of sound ones

## How it showed

One holder's disk failed its reads, and the other holder was killed. The puts that were still in memory had no new copy a minute later, and were lost with their node.

Found by a black-box test of the store.

## The cause

Any failed copy put off its whole group of stripes for 2 s, and a group is walked in order. So each unreadable object cost those behind it 2 s.

## The fix

Only a copy that no node takes puts its group off. A stripe that cannot be read is set aside. Those are tried again one every 2 s, and all at once when one succeeds.

## The cost

Each stripe on a dead disk is tried once without a pause.

## The test

`unreadable_stripes_hold_up_no_others_and_are_tried_again_in_turn`, in the repair planner's tests.
