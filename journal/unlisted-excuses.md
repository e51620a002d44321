# Remove the excuses that the promises do not list

## The problem

The [promises](../docs/promises.md) have a short list of exceptions, and a check may excuse those and nothing else. An
independent review of [the black-box check](strict-check.md) and [the simulator's checker](strict-simulator.md) against
that list found excuses that had been added to fit what the product did. Each was removed, and the product was fixed
where it then failed. The checkers' own tests have a hand-made history for each, except for the leak check and the lossy
node.

| The excuse that went | What it had hidden |
|---|---|
| A call may wait for a frozen actor without limit. | Such calls did hang. The actor's node now tells its owner, and waiters get the error that is not final after 15 s. |
| One fault may spend a retry for each node or worker that it hits. | A retry that was sent to a dead node of the same machine failed the task. |
| A replica that its owner does not list does not count. | An owner asked again for replicas only when *every* node could answer, so one unproved death kept an object unreadable for an hour. It also never asked about a push that arrived after it had been given up. |
| A saved object has a deadline only once someone has been told that it is ready. | A driver on a lossy machine moved from node to node, and began its read's deadline again each time. |
| Any task that cannot run excuses every waiter. | `nodes()` hung while the caller's own node was frozen. |
| Any leak is allowed once a vanished node has had an owner. | A rerun that nobody wanted stayed queued. Now only the records of a job that depends on a vanished worker may stay. |
| A final error may have an excuse that is not final. A parked task's waiters, and a call whose actor's node is cut off, have no deadline. | Nothing that was not already known. |
| In the black-box check: another kill, or packet loss beside the waiter, adds time; any earlier attempt may be the one that is cut off; a task may be stranded behind a partial partition. | Nothing. |

## The options

The promises are fixed, so the only option for the checks was to remove each excuse (c59f201, ff09466). For the product,
one fix was built in each case, and these alternatives were not.

- Each caller could monitor a frozen actor's process. That adds probes for every caller, where our fix needs two
  messages for each freeze.
- Retries could be kept off a dead node's machine. That would stall a cluster of one machine.

## The choice

- **A frozen actor is not restarted,** even with `max_restarts`. It holds its resources and may go on at any moment, and
  the promises allow a restart only once its node is given up on.
- **A retry is not counted if its node never acknowledged it.** Nodes acknowledge lazily, so under that rule alone a
  task that kills its node at once could kill every node in turn. So a first attempt is always counted, and a node is
  asked to acknowledge a retry at once.
- **A result with one copy, on a node that is in trouble, is accepted if it cannot be made again.** Refusing it turned a
  call that had succeeded into a failure for good. That node makes the second copy when it can.

Long faults are injected in short runs again, and the check adds one targeted partial partition for each 200 s of other
faults. What still fails is in [the README](../docs/known-issues.md).

### Three allowances that were in doubt

- **A driver must leave a node that loses packets.** The checker had stopped demanding that, and demands it again. In
  about 30,000 seeds with such faults, five gave an error that seems to be due only to this rule. Three of those were in
  clusters of two machines.
- **A rerun is slow** only if its task, or one that it needs, has been sent out again, can run nowhere, finds every node
  busy, or needs something that is out of reach. It used to be enough that any task was at work.
- **Errors may go on for 5 s after a heal.** This stays. Nobody is told of a heal, so a party learns of it only from its
  next try, and no design can do without some allowance. A channel probes at most 2.5 s apart, and a connection attempt
  that began just before the heal may take 2.5 s to fail. With 2 s, two more of 2,000 seeds failed, so the allowance is
  used but seldom. Such an error is never final, and both checks read the object again until it comes back.

## Wrong guesses

We expected the stricter rules to fail hundreds of seeds. With the product as it was, they failed 6 of 4,000, and only
two of those had a frozen actor, because the simulator seldom freezes one with calls open. The tests on real processes
are what cover it.

Several new failures were the checker's own, and each was found by reading the seed. A wait for several objects was
timed from its start, though the object that was lost had been readable until a later fault. An attempt that is sent
while a partition heals takes its node's old verdicts. A driver inherits from a worker that retires, even refs that were
never returned. The black-box check also counted the CPUs of a frozen worker, which has given them up.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- search 8000 --from 3000600000
make check-promises
```
