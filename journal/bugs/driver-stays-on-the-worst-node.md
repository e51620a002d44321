# A driver could stay on a lossy node although a better one was within reach

## How it showed

About 1 storm in 1,000 gave an error that was not final, although the owner could have been reached. Seeds 5020001021,
5020007167 and 5020009238 at d5756aa3 are examples.

Found by the simulator.

## The cause

When several nodes were in trouble, each told its drivers to move. A driver could find out whether a node was any better
only by moving there. It then never went back to a node that it had left, for as long as its present node complained. So
it ended on whichever node it had tried last, and stayed there after the others had recovered.

## The fix

A node says how isolated it is, on a scale of four. A driver that leaves an isolated node says so in its greeting, and a
node that is no better off refuses it. The driver keeps its link, and asks again every second. The list of nodes that it
had left, and the count of its failed moves, are gone.

## The cost

`NodeIsolated` has a new field, and there is a new kind of `Hello`. A driver at an isolated node makes up to seven
handshakes a second.

## The test

The staged test `a_driver_whose_node_stays_isolated_moves_to_a_node_that_was_isolated_and_has_recovered`.
