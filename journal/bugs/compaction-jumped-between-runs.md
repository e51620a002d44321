# Compaction jumped between runs, and read 28 times as much

## How it showed

A driver freed the first third of the columns of a spilled shuffle, as one does whose first reducers have ended. With
600 x 300 x 2 KiB on two stores of 128 MiB, the nodes read 7,500 MiB. Before there were runs they read 266 MiB.

Found by a tester of [merged runs](../merged-runs.md).

## The cause

Parts were compacted in the order of their tasks, whose stripes lie in different runs. Each part needs nearly all the bands of
its run, and several runs did not fit in the bands' room together, so the same bands were loaded and dropped over and over.

## The fix

The compactor keeps a queue for each file, and empties one before it begins the next. The same job reads 723 MiB.

## The cost

That is still 2.7 times as much as from a file for each stripe. A run that does not fit in the bands' room at all, as during a
shortage of memory, is shared only by the sixteen compactions that run at once. Narrow bands were not tried: by arithmetic, a
read for each piece costs a cloud volume as much as that does.

## The test

`spilled_parts_lose_their_freed_pieces_file_by_file_and_nothing_is_read_or_written`, in the store's `tests.rs`. Runs have since come
to be trimmed in place, which reads nothing.
