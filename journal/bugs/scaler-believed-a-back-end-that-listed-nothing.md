# The scaler believed a back end that listed none of its machines

## How it showed

By reading: a scaler that is restarted by another user, or with another context of kubectl, finds every machine ended. It would then forget any node that paused for 15 s.

Found by a tester.

## The cause

A machine that the back end did not list counted as ended, even while others that it did not list were answering.

## The fix

No node is forgotten while the back end denies the machine of a node that answers.

## The cost

A vanished machine is not forgotten in that state. Such a scaler is still misled if all of the pool's nodes are silent at once.

## The test

`a_back_end_that_does_not_list_a_working_nodes_machine_has_no_node_forgotten`
