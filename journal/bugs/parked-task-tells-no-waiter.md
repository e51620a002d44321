# A task could be parked for an hour without its waiters being told

## How it showed

In storm 5020119045, a driver's `get` of a task's result had no answer, although the task was waiting for an object that
had no replica within reach.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The task's code had met its own driver's silence. That is usually over by the time the driver hears of it, so the task
was parked without a loss for its waiters. But the object was by then out of reach for another reason, and the task
stayed parked. The same happened if a source failed again after its loss had been withdrawn during a backoff.

## The fix

While a task is parked, its waiters are told whenever a reader of its source would be.

## The cost

None.

## The test

The staged test
`a_task_that_was_interrupted_by_its_owners_silence_tells_its_waiters_if_the_object_is_still_out_of_reach`.
