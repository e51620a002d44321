# The brake killed an actor that only read

## How it showed

Three actors read a stored array again and again, on a node of 400 MiB, beside two tasks that leaked. In 1 case of 30 an actor was killed for
memory, and not by the kernel. (0.1.0, with no brake, lost 1 of 24 to the kernel on a node of 768 MiB.)

Found by a tester, by reading [the brake](../memory-brake.md).

## The cause

The brake judged by resident size, which also grows as a process maps objects that are already in memory. So a reader could be the largest
growing process. What it mapped between the brake's look and its signal also counted as ignoring the pause. Which of the two happened here is not known.

## The fix

A process whose private memory has grown is chosen before one whose has not, and the size at a pause is read after the signal
(`daemon/memory_brake.rs`). Sparing shared growth altogether was rejected, since a task that writes a large result grows only in that way.

**This is not a whole cure.** The same job then lost 1 reader of 216, with 200 runnable threads on 32 cores. The likely case is that only readers were
still paused, while the pages of the killed task had yet to come free.

## The cost

Two more reads of `/proc` after each pause.

## The test

`a_process_that_has_only_mapped_more_is_not_killed_in_the_place_of_a_smaller_one_that_takes_memory`.
