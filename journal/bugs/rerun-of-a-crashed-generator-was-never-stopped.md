# The rerun of an endless generator that had crashed was never stopped

## How it showed

An endless generator's stream had ended because its workers crashed. One of its items was lost later. The rerun made that item again,
and then ran on with its CPU, although nobody could read its further items or cancel it.

Found by review.

## The cause

A rerun was [stopped after the last item that could be lost](items-of-a-stopped-generator-were-lost.md) only if the generator had been
cancelled.

## The fix

The same holds for every stream that ended in any way but by the generator's own return or exception.

## The cost

Such a rerun is interrupted even if it would have had an end, at no later an item than its first run was.

## The test

`test_the_rerun_of_an_endless_generator_that_had_crashed_is_stopped`.
