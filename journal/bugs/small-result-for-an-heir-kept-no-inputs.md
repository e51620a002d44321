# A small result that was stored for an heir had lost its inputs

## How it showed

It was found by reading, and shown by a staged test. A task gave a child a put, dropped the put, and returned one of the
child's small results. That result was stored for its heir, and was lost for good with its two copies.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A task whose result was only in its owner's memory kept nothing alive. By the time that the result was stored, the inputs had gone.

## The fix

In a worker, such a task keeps what any other does. Its small inputs stay without their own tasks, so a chain of small
results keeps only what its last task needs. A worker that leaves a task to the driver keeps a ref to that task's small
inputs and to the refs in its arguments, which could otherwise be freed before the driver had borrowed them.

## The cost

While a worker's result of over 256 bytes is wanted, the puts and borrowed objects that its task was given take up the store.

## The test

The staged test `a_small_result_that_is_stored_for_an_heir_after_its_inputs_were_dropped_is_computed_again`, and
`a_small_input_that_is_dropped_before_the_driver_has_borrowed_it_outlives_its_creator`.
