# A result waits for a peer's stalled disk although its own node has room again

## How it showed

In seeds 3074001914 and 6074000743 at 82fe0e6a, a value found no room on its own node, whose disk had a short fault. One peer stored it, and the
disk of the only other peer was stalled. The value was still unsaved over 30 s after its own node's disk had recovered. In a staged
sequence it was still unsaved after ten minutes, and the job's next task for that node did not start.

Found by the simulator. The failures were at first taken for waits that the promises allow, and a review of that verdict found the cause.

## The cause

A first replica that the node's own store has refused is pushed to another node (`replicator/committer.rs`). A push that is required waits for a peer that
answers that its disk is stalled (`replicator/pusher.rs`). The node's own store is tried again only after that push has ended.

## The fix

Such a push ends when it could only wait for a stalled disk, and says so. Two seconds later the commit offers the replica to its own store again,
as a plain offer that costs no lineage, and then pushes the stripes that still lack a holder. So it takes room wherever that comes first, and
does not fail while a stalled disk may yet move.

## The cost

While it waits, the node's own store is offered the result every 2 s.

## The test

`a_result_that_found_no_room_on_its_node_does_not_wait_for_a_peers_stalled_disk_once_its_node_has_room`, among the staged faults.
