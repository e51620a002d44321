# Through a tunnel, commands denied that a job existed

## How it showed

Through a forwarded port, `submit` started a job. `jobs --all` then said that no job had run, and `stop` that there was
no such job.

Found by an independent tester of the operator's tools.

## The cause

Commands dialled every node at its advertised address, and did not use the address that worked.

## The fix

If no node answers so, a command asks the node at `--address`, which reads the history's replicas for it.

## The cost

Each question first waits 2 s for the advertised addresses. `status` and plain `jobs` still show only the one node's
figures, and warn that the others did not answer.

## The test

`tests/faults/test_commands_from_afar.py`.
