# A driver that moved could restart the deadline of a record

## How it showed

In storm 5020056258, a task's input had no replica within reach for 30 s, and its waiter was not told.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The new node had not yet watched the input's holder, so its first report listed nobody. The record counted as readable
for a moment, and its deadline began again when the holder was proved dead.

## The fix

After a move, every node that was unhealthy stays suspect until it answers the driver's probe, or the new node has had 3
s to judge it. That was already so for the node that the driver had left.

## The cost

A driver sends one probe to each of those nodes.

## The test

The staged test `a_move_does_not_restart_the_deadline_of_an_input_whose_holder_the_new_node_has_yet_to_watch`.
