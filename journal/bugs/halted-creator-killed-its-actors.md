# An actor that was halted as it ended killed its own actors unflushed

## How it showed

An actor ended in good order during a call that outlasted its 25 s. The idle writer that it had created was killed with its file
empty.

Found by an independent tester of the fixes.

## The cause

A worker ends its actors once its program has stopped. It halted the program and decided to exit in one step, on the strength of a
look at its actors that it had taken before the halt.

## The fix

A worker does not exit in the step in which it halts its program.

## The cost

Such a worker exits a tick later.

## The test

`a_worker_that_halts_its_program_does_not_exit_before_it_has_looked_at_its_actors_again` in `owner/worker/tests.rs`.
