# A get that met one object's fault after another's had no answer in 30 s

## How it showed

In storm 5030002622 at a090b6d7, a worker asked for four ready objects. It waited 14 s to hear where a dead worker's objects
were, and only then found that the holder of another was out of reach.

Found by the simulator.

## The cause

Each record had a deadline, and the get had none of its own. It reads nothing until every object can be read, so the second
record's time began when the first's trouble ended.

## The fix

A small get that has met a fault fails 28 s after it last had another reason to wait, which is a slow task or a large read
ahead of it (`Get::check_whole_wait`). It always has 13 s from its first sign of a fault, so a harmless pause causes no error.

## The cost

Such a get has an error that is not final, where it might have had its bytes a few seconds after the limit. A get of over
1 MiB or 64 objects keeps only the deadlines of its records, since its transfer may rightly take any time.

## The test

The staged test `a_get_that_one_fault_has_kept_waiting_has_only_the_rest_of_its_time_to_read_across_another`.
