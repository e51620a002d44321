# A cancelled generator went on waiting for its window

## How it showed

A plain generator of an async actor was cancelled while the nodes that could take its second copies were paused. The actor
answered no call for 13 s more, until they were given up on.

Found by a tester, who cancelled generators during faults.

## The cause

A cancellation reaches the main thread as a signal, and an async generator through its loop. Nothing woke any other thread that
waited for its window.

## The fix

An interrupt opens the window, as it wakes a generator that waits for its reader.

## The cost

None.

## The test

`test_a_generator_that_blocks_its_actors_loop_is_cancelled_while_it_waits`.
