# A borrower hears of a result late while packets are lost

## How it showed

In storms 5030000402, 5030003390 and 5030003861 at a090b6d7, a worker had no answer 30 s after it had asked for a ready object.

Found by the simulator.

## The cause

The owner's news waited behind a large message, or was sent again after each of a driver's moves. Small messages on other
channels passed meanwhile, so the owner counted as healthy, or was suspect only for moments. To the borrower that looks the
same as a slow task.

## The fix

This is still open. [A deadline for the whole get](get-meets-one-fault-after-another.md) did not help, because it cannot
run while a task may only be slow. To run it from any suspicion of the owner would make two harmless pauses give an error.
Each waiting process could ask each owner for an answer by the same way as its news, every few seconds. That was not built,
because its cost grows with the product of their numbers, and a busy owner's late news would become an error.

## The cost

None.

## The test

The staged test `a_waiter_is_told_in_time_although_its_owners_news_is_held_up_and_that_owner_answers_otherwise`,
which is expected to fail.
