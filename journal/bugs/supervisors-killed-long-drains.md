# The deployment files killed long drains, and systemd could be told too early that a node was ready

## How it showed

By reading, the systemd unit and the Kubernetes manifest killed a node ten minutes after SIGTERM, and Docker does so
after ten seconds. A drain has no time limit, and a kill loses whatever only that node or its workers still have. On
real processes, a node that was drained while catching up sent `READY=1`, so a rolling restart would have gone on to the
next machine.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The files set limits that a drain does not have. The notification waited only until the node had stopped catching up,
for whatever reason.

## The fix

The unit has no stop timeout, the manifest's is a year, and the container file names the option that Docker needs. Each
says how to end a drain by hand. A node notifies systemd only when it is ready.

## The cost

A drain that cannot finish now holds up a stop or a rolling update until someone acts.

## The test

`test_no_supervisor_kills_a_drain_that_takes_long` in `tests/operations/test_deploy.py`, and
`test_systemd_is_not_told_that_a_node_is_ready_because_it_was_drained_while_catching_up` in
`tests/faults/test_repair.py`.
