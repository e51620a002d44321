# A stopped program's generator filled the disks

## How it showed

An actor ended while a module's variable had the stream of a generator with backpressure. The generator then ran at full speed, all
its items were kept, and other tasks failed with `OutOfDiskError`. A drain did the same while a slow task had one of the items.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](drain-waited-for-a-generator-without-a-reader.md) let such a generator go on as if its stream had been dropped, but the stream still kept
every item. And a drain took a task that had been given one item to need the whole generator.

## The fix

A stream whose program has stopped releases the items that have not been taken, and keeps no more. An item that has been
yielded is no reason to wait for its generator, whoever has it.

## The cost

A daemon thread that reads on after its program has ended may be told that an item was freed.

## The test

`test_the_unread_items_of_an_ended_actors_stream_are_not_kept`.
