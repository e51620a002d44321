# A task failed for a streamed input that it had already read

## How it showed

A task read its whole stream, and then the only copy of one input was destroyed. The task failed, although with plain arguments it would have succeeded.
No release had it.

Found by its developer.

## The cause

The owner tells a reader's waiters of a loss, since the reader may not come to that input for hours. It did not know how far the task had read.

## The fix

A worker tells its node of each batch that it has verified. An owner already sends `RecallAttempt` when an input of a placed task is lost. From then on the node
tells it which positions are unread, and only a loss among those counts (`owner/tasks/unread_inputs.rs`).

Reporting every batch to the owner would have cost a job without faults a message across the cluster for each 8 MiB. Leaving the error to the task's own loop
would have broken the deadline of 30 s. The node's own record of the batches that it has served is not enough, since one may still fail its checksum.

## The cost

One local message for each batch after the first, which leaves in the packet that asks for the next. After a loss, waiters hear one round trip later. They hear of a
second loss, or of a return, up to a second later.

## The test

`test_a_reader_outlives_the_final_loss_of_what_it_has_read` in `tests/faults/test_streamed_input_faults.py`.
