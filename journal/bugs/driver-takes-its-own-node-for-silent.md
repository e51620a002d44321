# A driver takes its own node for silent, and places no task

## How it showed

In storm 5050000745 at 32be98e0, a driver's tasks stayed queued for over 30 s although its own node was idle and answered it.

Found by the simulator.

## The cause

The driver had moved while two nodes could hardly reach each other. The old node's last list of members arrived after the move,
and called the new node silent. The new node never heard of that claim, so it published nothing that would supersede it. A node that was
called expired before a move stayed so in the same way.

## The fix

Only a process's present node says who is silent or expired. Such a claim from another node is ignored, and the present node's word
replaces any that is left.

## The cost

None.

## The test

`a_driver_takes_its_own_nodes_word_for_who_is_silent_over_that_of_a_node_which_it_has_left`, in `owner/tests.rs`.
