# A driver stays among lossy nodes although another node is healthy

## How it showed

Six storms gave an error that is not final, where a driver at the right node would have had none.

| Seed | What the driver did |
|---|---|
| 5072004171 | It was still at a lossy node 8 s after the pause of another holder had ended. |
| 5074000013, 5075000018 | It went back to its first node, which was losing packets, after the node that it had moved to had a fault too. |
| 5074002585 | It did not get away from a lossy node that was draining for 15 s, while two other nodes were restarted. |
| 5076205183 | It moved nine times, mostly between two lossy nodes, and reached a healthy one just as a worker gave up on it. |
| 5076102299 | It had left a lossy node 6 s earlier, and failed a read of a result that its new node had just saved. |

Found by the simulator.

## The cause

A driver knows of other nodes only what its own node tells it, and a lossy node tells it late, and suspects healthy nodes too. A driver that
fares no better elsewhere also goes back on purpose (`owner/session/failover.rs`). The runs were traced as far as the table says, and it is not
known whether they have one cause.

## The fix

**Still open, and no further fix was tried.** Nothing is lost. Earlier fixes cured [one such case](driver-stays-at-a-node-that-loses-packets.md)
and [another](driver-stays-at-an-isolated-node.md).

## The cost

None.

## The test

The six seeds were pinned at first, and any change to the core gave them another course. Three staged faults in
`crates/treadle-sim/tests/staged_faults/stranded.rs` have taken their place, and are expected to fail. Five seeds were replayed at d757a03a,
and in each the driver had spent its one try at another node (`PacketLoss::tried_to_escape`). Which test stands for which seed is a
judgement from that state and from the table above.

| Cause | Seeds | Test |
|---|---|---|
| A driver tries only one other node in each episode of loss. | 5072004171, 5074002585, 5076205183 | `a_driver_that_moves_from_one_lossy_node_to_another_finds_the_healthy_one` |
| A driver that has gone back stays for a minute. | 5074000013, 5075000018 | `a_driver_that_has_gone_back_to_a_lossy_node_leaves_it_once_the_others_are_healthy` |
| An episode of loss outlasts the move that ended it. | 5076102299 | `a_driver_that_has_left_a_lossy_node_reads_a_result_that_its_new_node_has_just_saved` |
