# Many views of one array killed an actor

## How it showed

An actor that kept four bytes from each of 70,000 reads of one array of 1 MiB died.

Found by the independent review of a92818d.

## The cause

Each read made a mapping, and a process that reaches `vm.max_map_count` can allocate nothing.

## The fix

The process counts its mappings. From three quarters of the kernel's limit, decoding a large value raises
`OutOfMemoryError`, which says what to do. From seven eighths, which only a node can reach, what arrives is copied and
not mapped. Sharing one mapping among reads was rejected, because one reader's write would reach the others.

## The cost

With the usual limit, a process can keep about 49,000 large values, where it crashed at about 65,000.

## The test

`test_an_actor_that_keeps_very_many_views_of_one_array_gets_an_error_and_lives` in `tests/api/test_reentrancy.py`.
