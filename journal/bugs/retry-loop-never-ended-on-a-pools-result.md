# The retry loop never ended on a pool's result

## How it showed

A `Pool`'s call read a ref whose only holder was paused for 27 s, and let the error escape. `AsyncResult.get` then raised that `ObjectLostError`, which was
not final, for good, so the documented loop never ended. In the same run, a task that passed on the `ActorDiedError` of an interrupted constructor called it final.

Found by a tester, who ran that loop on sixteen kinds of outcome during one pause.

## The cause

A pool catches its calls' exceptions itself, so they missed the step that [makes such an outcome a `TaskInterruptedError`](pause-fails-an-actor-that-reads.md).
And `ActorDiedError.is_final` looked at only one cause.

## The fix

A pool's call fails with `TaskInterruptedError` too, and `is_final` follows a chain of actors' deaths.

The tester also asked whether that error could be an `ObjectLostError`, as the outcome was in 0.1.0. It cannot. The documented loop gets the same ref again after
any that is not final, and this ref keeps its error, so the loop would never end. One that is final would be untrue. So `except ObjectLostError` has to miss it. The loop
itself is unaffected, since it raised the old error too.

## The cost

None.

## The test

`tests/api/test_interrupted_outcomes.py`.
