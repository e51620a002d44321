# Repairs went to a disk that was known to be dead

## How it showed

A drain moved results with one copy to a node whose only disk had failed every read for 30 s, and they were lost. A node with one full disk and one
dead one took each repair back, and wrote it to the dead one again.

Found by a black-box test of the store.

## The cause

A disk that failed its reads still took writes, and only came last among the node's disks.

## The fix

Such a disk gets no file while another can be read. A node that has read nothing for 5 s declines a drain's copies, and the results for which other nodes have no room.

The first fix declined every repair. An independent test of the store showed that one unreadable file then kept a sound node from taking any, so a put was
lost. A repair that only adds a copy is taken again. That test also showed puts failing for 15 s after a short read failure, since the disk was not
probed meanwhile. It is now probed every 2 s throughout, and is left out only once it has failed for 5 s.

## The cost

A node whose only sound disk is full counts as full. A drain waits if the only other node cannot read its disk. A repair after a death can still go to a dead disk.

## The test

`test_a_drain_moves_nothing_to_a_node_that_cannot_read_its_disk`, and `a_disk_that_fails_its_reads_gets_no_file_although_the_other_is_full`.
Among the fixed issues, `one_unreadable_file_makes_a_node_refuse_all_repairs` and `short_read_failure_makes_puts_fail_on_a_sound_disk`.
