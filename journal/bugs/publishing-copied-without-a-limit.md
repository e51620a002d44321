# Publishing copied any amount into each process's memory

## How it showed

Fifty results of 10 MiB, each with one ref inside, took the publisher from 47 MiB to 1,575 MiB, and a reader's driver to 1,045 MiB. A table of
that shape and of a few GiB would have had either process killed.

Found by a tester, from its author's list of limits.

## The cause

An object that is small, or has refs inside, goes whole into [the version's root](../publishing.md). Nothing bounded the sum.

## The fix

`publish` raises `ValueError` once that sum passes 768 MiB, before the registry or any node hears of the version. Whole stored records are
counted before anything is read. Other pieces are counted as they are read, since a record's mean would refuse a small piece with a large sibling.

The limit is above the 512 MiB of small values that one process may have put. Leaving such objects where they lie would be better. That needs each
reader's ids to travel with every read, which was not built.

## The cost

A value just under the limit still takes about 2.3 GiB in its publisher.

## The test

`test_more_than_a_reader_should_keep_in_memory_is_refused`.
