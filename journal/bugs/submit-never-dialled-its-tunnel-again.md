# Through a tunnel, `submit` never got back to its node

## How it showed

After a pause of 12 s, `submit` printed 11,000 of 100,000 lines, and exited with 75.

Found by an independent tester of the fixes.

## The cause

It dialled only the node's advertised address again.

## The fix

A follower also tries `--address`, and uses it if the job's node answers there.

## The cost

None.

## The test

`test_submit_gets_back_to_its_node_through_a_tunnel` in `tests/faults/test_commands_from_afar.py`.
