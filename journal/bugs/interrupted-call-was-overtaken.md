# An interrupted call ran after its caller's later calls

## How it showed

`set(old)` met a transient loss and was run again after `set(new)`, so the actor was left with the old value.

Found by the independent review of a92818d.

## The cause

The worker went on to the later calls, and the owner let them pass any call whose code had run.

## The fix

The worker and its node drop the caller's later calls, as they do behind a call whose input is missing, and the caller
sends them again behind the interrupted one. Calls that allow other calls to pass them are not affected. The oracle now
checks the order of such a call.

## The cost

The later calls wait until the fault is over, and their waiters get the same transient error. `AttemptReport` has a new
field.

## The test

`test_a_call_that_a_transient_loss_interrupts_is_not_overtaken`.
