# A drain waited for ever for a generator whose reader it had ended

## How it showed

An actor held the stream of a generator with backpressure, which ran on another node. A drain of the actor's node ended the actor and then
failed, because its worker had "futures that other processes still need". So did a drain that ended a task which had passed on one
item of such a stream, or of an endless one, and a drain of an idle worker with a stream in a global variable.

If the generator was an actor's method, that actor answered nobody any more, also after its reader had been restarted or had lost its creator.

Found by an independent tester of the core, and by the developer who looked for the cause of the drain that did not end in the check with seed 1901.

## The cause

The worker waited for the generator to end, and the generator waited for the worker's program to read or to drop the stream. A halted
program does neither. The worker also waited for a whole generator if another process had a ref to any of its items.

## The fix

Once a worker's program has stopped, its generators stop waiting for it, as they do when a stream is dropped. An item that has been
yielded is no reason to wait for the rest of its stream.

**A generator that has no end still holds the drain up,** like any other endless task that an ended actor has submitted. The drain was once
made to stop every generator with backpressure whose reader it had ended. That was undone, because it
[cut short those that do have an end](drain-cut-a-generator-short.md), and nothing tells the two apart. A fix must give the task another owner.

## The cost

An endless generator runs unchecked until its job ends, as it does when its stream is dropped. Its items are discarded.

## The test

`test_a_drain_does_not_wait_for_a_generator_whose_reader_it_has_ended` and
`test_a_drain_does_not_wait_for_an_endless_generator_for_the_sake_of_an_item_that_it_has_yielded`.
`tests/known_issues/hang/drain_waits_for_an_endless_task.py` shows the open case.
