# In a patient job, each future of a lost piece blocked its caller for a second

## How it showed

Two nodes of four were cut off, with some of the pieces of 50 tasks. A loop that called `future()` on each piece did not end until they were back. `asyncio.wait_for` with a timeout
of 5 s took 12 s for 60 refs, because the event loop was blocked.

Found by a tester.

## The cause

A future reads a saved object at once, and gives that read a second. A record that has lost only some pieces counts as saved, and a patient read sits the loss out.
By reading, `progress` raised the transient error of such a piece in spite of the patience.

## The fix

A piece whose loss is being sat out is not ready, and a completion queue holds its token back (`owner/reads/wait.rs`). Handing the reads to the futures' threads would have taken a thread for each piece.

## The cost

One test of a counter for each future. Until a loss is declared, which takes 15 to 20 s, a future still blocks for its second, as it does without patience.

## The test

`in_a_patient_job_a_completion_queue_holds_back_only_the_missing_stripe` in `staged_faults/waves.rs`.
