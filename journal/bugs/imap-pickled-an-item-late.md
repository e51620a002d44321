# `imap` pickled an item after it had changed

## How it showed

A generator yielded one list again and again, with new contents. On a busy pool, `imap` gave wrong sums and no error.

Found by an independent tester of the clients.

## The cause

A chunk was pickled when a process had room for it, and the next one was read meanwhile.

## The fix

Each chunk of an `imap` is `put` as soon as it has been read.

## The cost

One `put` for each chunk, which is stored if it is large.

## The test

`test_imap_takes_each_item_as_it_was_yielded_although_the_pool_is_busy`, in `tests/libraries/test_multiprocessing_pool.py`.
