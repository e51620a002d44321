# Results that waited for a paused driver got an idle actor killed

## How it showed

A driver with 40,000 queued calls, each of which returned 30 kB, was paused for 8 s. The node ran out of memory, and killed an actor that had nothing to do with them.

Found by a black-box test of memory.

## The cause

A small result travels in its report, and nothing bounded or spilled the reports that waited for an owner.

## The fix

While the channel to an owner is full, its results of over 1 KiB are stored like large ones, so they can be spilled. That alone failed when the node was cut off, since their commits then waited in memory. So an actor now starts no call while its job has too many uncommitted bytes, which already held for tasks.

## The cost

An owner that falls that far behind has to fetch those results. An actor whose results are large runs no faster than they are replicated.

## The test

`tests/fixed_issues/short_pause_of_a_driver_kills_actors_for_its_unsent_results.py`.
