# Many views of one object took quadratic time

## How it showed

An actor that kept 49,000 views of one array of 1 MiB had not got them after 120 s. It had taken 17 s before
[the cache of broadcast objects](broadcast-was-fetched-for-each-reader.md).

Found by an existing test.

## The cause

Each read was passed a file description of its own, with two locks, which lasted as long as its view. The kernel keeps a file's locks
in a list, and walks it for each new one. The node's link threads did that walking, so other readers waited too.

## The fix

The node keeps one locked description in the place of its own descriptor, and gives it to every reader. To learn whether a reader is left,
it swaps that for an unlocked one, and then tests for locks (`crates/treadle-net/src/memory/readers.rs`). A file so gains at most one
lock for each such question, and a repeated read costs no system call. The test takes 14 s.

A cap on the number of tracked readers would have let the cache drop a piece that an untracked reader still had.

## The cost

The lock is now on the whole file, so pieces that share a file count as mapped together. Their memory is freed only together anyway.

## The test

`test_an_actor_that_keeps_very_many_views_of_one_array_gets_an_error_and_lives`, and `readers_share_one_lock_and_keep_their_own_offsets`.
