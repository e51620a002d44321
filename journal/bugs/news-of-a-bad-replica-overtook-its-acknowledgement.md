# A replica on a failing disk was counted on, because its bad news came too early

## How it showed

In seed 8047003099 at 825a2558, a replica on a disk that failed its reads had not been replaced after 32 s.

Found by a search of the simulator's seeds.

## The cause

The holder spilled the replica as it arrived, and at once told the maker that it could not read it. That message took the main lane, and came 34 ms
before the push's acknowledgement in the bulk lane. The maker had no entry for the stripe yet, and dropped the news.

## The fix

While a commit is under way, news of gaps in its stripes, or of their loss, is kept until the stripe is entered (`node/replicator/gaps.rs`).

## The cost

None.

## The test

`news_of_a_bad_replica_counts_although_it_overtakes_the_acknowledgement` in `node/replicator/tests.rs`.
