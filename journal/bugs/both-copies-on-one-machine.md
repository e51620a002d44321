# Both copies of a saved value were on one machine

## How it showed

One power cut lost results that `wait` had reported as saved, while ONE COPY showed nothing. It happened to a job whose
node set, row of the grid or sample of a row lay on one machine, and whenever the other machine was full. Under such a
load a restarted node never caught up, because each new result needed a repair.

Found by the independent review of a92818d.

## The cause

A row only preferred another machine among its own nodes, and a push fell back to its own machine at the first refusal or
silence. Shortage was counted in nodes.

## The fix

The rule is now in one place, through which every push goes. A replica that a commit needs goes to another machine. It waits
while one may answer, fails if those that answer are full, and stays on its own machine only when every other has been
given up on. A stripe that is confined to one machine is counted under ONE COPY, and a drain does not leave one behind.

## The cost

With two machines, a pause of one holds up the other's large results for up to 15 s, and a full one fails them. A small
machine beside a large one takes a copy of everything.

## The test

`tests/faults/test_two_machines.py`, and `test_a_node_catches_up_while_striped_results_keep_coming` in
`tests/faults/test_catching_up.py`.
