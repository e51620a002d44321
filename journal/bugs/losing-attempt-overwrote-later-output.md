# An attempt that had lost overwrote later output

## How it showed

A task wrote "draft", and after its `get` had returned another wrote "final". The first task's paused attempt then woke, and the
file went back to "draft".

Found by an independent tester of d757a03a.

## The cause

[An earlier fix](superseded-attempt-was-interrupted.md) let a loser run to its end, since an interrupt had left a file cut short. That file had been
opened between the wake and the interrupt.

## The fix

A superseded function is halted, with no exception. Its worker then hands over what it owns, and exits. A frozen worker that owns
nothing is killed before it can thaw. A worker that gets `SIGCONT` asks the task's owner before it runs any more Python code, which
closes the gap between the wake and the halt.

## The cost

The loser's `finally` clauses do not run, and its worker is replaced. Behind a partition it runs on until that heals. A paused virtual
machine gets no signal, so its code runs until the halt arrives, as do a task's other threads and a native call that was under way.

## The test

`test_an_attempt_that_wakes_runs_no_further_and_what_its_worker_owns_is_kept` in `tests/faults/test_superseded_attempts.py`.
