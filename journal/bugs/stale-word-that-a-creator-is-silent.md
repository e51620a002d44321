# A worker believed the driver's word that a creator was silent, though it heard that creator itself

## How it showed

In storm 5020033306, a worker had an error that was not final for an object whose owner and replica were on its own
node.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

While a creator is silent, the driver judges its records, and tells their borrowers of losses. Such a message waited out
the packet loss, and reached a borrower for which the creator had never been silent.

## The fix

A borrower that finds the creator healthy ignores such a message, and reads again. Its own deadline still holds.

## The cost

None.

## The test

The staged test `a_worker_that_hears_a_records_creator_ignores_the_drivers_word_that_the_creator_is_silent`.
