# A remote driver stays at a node that loses packets

## How it showed

In storms 5050001057 at c057e288 and 5070000998 at 836a6883, a remote driver stayed for 15 s at a node that was losing packets, although
sound nodes would have taken it. Workers on those nodes had errors that are not final for the driver's objects.

Found by the simulator.

## The cause

The node knew of its fault after 4 s and warned its drivers, but the warning waited behind other frames on the same lossy link. Bytes kept
arriving, so the driver never took its node for silent.

## The fix

A driver whose link is lossy, and whose health report is 4 s late, asks the other nodes to take it if they are sound. It does so once in each
spell of loss, because the loss may as well be near the driver.

## The cost

If the loss is near the driver, the driver moves once in vain, and its transfers that are under way begin again.

## The test

`a_driver_whose_reports_are_held_up_on_a_lossy_link_tries_another_node_but_only_once`, among the staged faults.
