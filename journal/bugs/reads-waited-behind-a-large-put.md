# A remote driver's reads waited behind its own large put

## How it showed

A remote driver put 100 MB over a link that sent 8 Mbit/s, and meanwhile read ten values of 4 MB, for which the link was fast.
After the first few, a read had neither bytes nor an error until the put had ended, 100 s later.

Found by a developer, as a cost of [an earlier fix](a-large-put-held-up-a-drivers-messages.md).

## The cause

A node sends a driver 16 MiB of values, and then waits for an acknowledgement. That took the bulk lane, behind the put.

## The fix

A packet that only acknowledges bulk data overtakes its lane (`Frame::ordered_within`). It carries no sequence number, because
the receiver would take the packets that it has overtaken for lost. A probe keeps its number and its place.

## The cost

A lost packet at the end of a bulk transfer is now found only by the sender's probe, within half a second. An acknowledgement
used to show it too.

## The test

`test_reads_do_not_wait_for_a_large_put_that_goes_the_other_way` in `tests/faults/test_slow_driver_link.py`, and
`an_acknowledgement_that_overtakes_bulk_data_makes_nobody_send_that_data_again` in `transport/tests.rs`.
