# Ray Data failed when a node was lost while it listed Parquet files

## How it showed

A pipeline on four nodes failed in one of ten runs in which a node was killed, and in five of six in which one froze for good.

Found by dealing faults at times across a whole pipeline. The tests that aim at one stage had all passed.

## The cause

The listing task spreads eight actors over the cluster to read footers, and gives them no restarts. They also yield in the
order in which their threads finish, so neither their retry nor the listing's could repeat what had been yielded.

## The fix

The adapter gives the readers three restarts, and has files listed in order. All thirteen runs after that were right.

## The cost

A reader's batch of ten files waits for its slowest footer. Not measured on an object store.

## The test

`test_a_listing_survives_the_death_of_a_reader` in `check/ray_libraries/test_data_retries.py`.
