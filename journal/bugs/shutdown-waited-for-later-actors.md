# `shutdown` waited for actors that were made after it began

## How it showed

While a task in the background kept creating and dropping actors, `shutdown` took 25 s.

Found by an independent tester of the fixes.

## The cause

The driver asked until no actor was winding down, and there always was one.

## The fix

A node counts only the actors that it had when it was first asked. A later actor that an ending actor has made is still waited
for, because its creator's process stays for it.

## The cost

An actor that a running task makes during `shutdown` is killed with the job, as that task is.

## The test

`test_a_jobs_end_does_not_wait_for_actors_that_are_made_after_it_began`.
