# A new node waits for as long as a job needs a vanished machine

## How it showed

The machines with all the copies of a job's results were unplugged and their nodes killed. A node that joined was still
catching up a minute later.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

That is the rule for [catching up](alive-too-early.md): a silent node holds a new one back for as long as an owner knows of
something that is short of copies without it.

## The fix

No change is safe. Take two runs in which the same machines are unplugged. In one their nodes are then killed, and in the other
they keep running. No packet leaves those machines in either, so every other node sees the same, and must do the same. Suppose
that it lists the new node as alive. In the second run the operator then restarts the next machine, which is one of the
unplugged ones and has the last copies. [The promises](../../docs/promises.md) allow that loss neither as a partition nor as a
repair that was not yet due, since Treadle had called the last restart complete.

No promise puts a limit on catching up, and the node runs tasks and takes copies meanwhile. It says what it waits for, and the
wait ends when the job drops those refs or computes the objects again, or when a restart proves the old nodes dead.

## The cost

None.

## The test

`test_a_node_waits_for_the_only_copies_on_a_vanished_machine_until_the_job_lets_go_of_them` is the first run, and
`test_a_node_waits_while_the_last_copies_are_on_a_silent_or_degraded_node` the second. Both are in
`tests/faults/test_catching_up.py`.
