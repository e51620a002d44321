# An actor that is replaced after a silence loses what it owned

## How it showed

An actor with `max_restarts` put two values, and passed their refs to another actor. Its node was paused, or partitioned,
until the actor had been restarted elsewhere. After the node came back, both values gave a final `OwnerDiedError`. The
black-box check had excused this, by counting the replacement as the owner's death. The promises do not: an owner dies
only by a crash, a kill or the loss of its machine, and a pause destroys nothing.

## The cause

When its node is heard again, the old instance is ended without handing over its records.

## The fix

None has been tried yet. The old instance could be halted, and then hand over as any retiring worker does.

## The cost

None so far.

## The test

`tests/known_issues/loss/replaced_actor_loses_its_puts.py`, with and without `--cut`.
