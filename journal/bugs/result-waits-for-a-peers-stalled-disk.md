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

**Still open, and no fix was tried.** Nothing is lost, and the wait ends with the stall. The push could end at the first such answer. But the commit
would then ask its own store to make room at the cost of lineage, and fail if the disk was still full, where it now waits and loses nothing. A safe fix
must try the store again beside the push, and withdraw the push if that succeeds.

## The cost

None.

## The test

`a_result_that_found_no_room_on_its_node_does_not_wait_for_a_peers_stalled_disk_once_its_node_has_room`, among the staged known issues.
