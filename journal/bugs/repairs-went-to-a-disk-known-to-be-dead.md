# Repairs went to a disk that was known to be dead

## How it showed

A drain moved results with one copy to a node whose only disk had failed every read for 30 s, and they were lost. A node with one full disk and one
dead one took each repair back, and wrote it to the dead one again.

Found by a black-box test of the store.

## The cause

A disk that failed its reads still took writes, and only came last among the node's disks.

## The fix

Such a disk gets no file while another can be read. A node that has read nothing for 5 s declines repairs, and the results for which other nodes have no room.

## The cost

A node whose only sound disk is full counts as full. A drain waits if the only other node cannot read its disk.

## The test

`test_a_drain_moves_nothing_to_a_node_that_cannot_read_its_disk`, and `a_disk_that_fails_its_reads_gets_no_file_although_the_other_is_full`.
