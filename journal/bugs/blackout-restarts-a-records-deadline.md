# A record got a whole new deadline if its holder's silence spanned a blackout

## How it showed

In storms 5020073039 and 5020086116, a driver was told of a loss 34 and 35 s after the fault.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A silence that spans a time in which the driver heard nothing from its node is dated from before that time. It could
therefore be over 20 s old when it was first reported. So old a silence was taken to mean that a better replica had only
just been removed, and the deadline was counted from then.

## The fix

Such a record has 10 s left, whichever of the two happened.

## The cost

If the last healthy replica is lost while the other has long been silent, waiters have an error, which is not final,
when the rerun has taken 10 s. It was 20 s.

## The test

The staged test `a_holder_that_is_first_reported_after_a_long_blackout_does_not_get_a_whole_new_deadline`.
