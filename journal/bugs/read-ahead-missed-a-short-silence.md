# A long get did not always read ahead round a partition

## How it showed

`test_a_long_get_reads_around_a_partition_in_thirty_seconds_though_its_turn_is_far_off` failed about one run in four. A
relay was found within 4 s, but the object beyond the partition was not fetched.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A long get read an object ahead only if a scan found all its holders silent. Scans are 2 s apart. A holder is suspect for
only about 1.3 s before a relay is found and it is healthy again, so the silence could fall between two scans. No read was
ever sent, and so nothing showed whether the relays could carry the object.

## The fix

An object is also read ahead if its holders are reached only through relays, which lasts as long as the partition
(`owner/reads/look_ahead.rs`).

## The cost

One more object of each owner may be fetched and thrown away. A worker whose long get has borrowed, stored objects
subscribes to the membership.

## The test

`test_a_long_get_reads_ahead_around_a_partition_whose_silence_it_never_saw` in `tests/faults/test_faults.py` begins its get
after the relay has been found.
