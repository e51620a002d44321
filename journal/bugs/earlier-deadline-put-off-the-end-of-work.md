# An earlier deadline put off the end of work

## How it showed

A second, earlier deadline let work run 7 s longer, and halved the time for the hand-over.

Found by a black-box test of drains.

## The cause

The whole schedule with the earlier end was kept.

## The fix

Each step keeps its own earliest time.

## The cost

None.

## The test

The staged `an_earlier_deadline_puts_off_no_step_of_the_first`.
