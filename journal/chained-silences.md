# One deadline across moves, pauses and hand-offs

## The problem

A waiter must have its value or an error within 30 s. The deadline was counted from when a source was last known to be
good, but that date came from the waiter's node, and the node often knew less than the waiter had felt.

| What happened | Why the clock began again |
|---|---|
| The waiter's node was paused twice while the record's creator was cut off. The error came after 34.5 s. | A node does not count its own pauses. |
| A driver moved to another node. | The new node had only just begun to watch the creator. |
| A creator's death was proved after 13 s, and then the driver was paused. The error came after 30.75 s. | The wait for the driver's word was timed by the driver's silence. |
| An owner behind 30% packet loss was heard every few seconds, and answered nothing. | Any bytes counted as a sign of health. |

## The options

- **Treat a source as out of reach until it has been healthy for a while.** This is the simplest rule. It was not built,
  because two harmless pauses that are 3 s apart would then fail every waiter of a pending task.
- **Have processes ping each other after a suspicion.** This was not built, because it is a second failure detector.
- **Date each silence by evidence that is already there.** This was built, in 6d3e3dc and f5017a5.

## The choice

1. An endpoint that is not healthy has not been good since the oldest message that it has yet to acknowledge was sent.
2. A process adds the time in which its own node told it nothing to every silence that spans that time.
3. A borrowed pending record has one deadline, from when its creator stopped answering, whoever is being waited for.
4. A `get` counts the time that it waits for a silent source as part of the outage of its later reads.

These dates change only when waiters are told. Whether an attempt is written off is still for the node to say.

The opposite mistake was fixed too. A record remembered a reader's misses for 10 s, so a short fault soon after a long one
gave an error at once. It now remembers them for 2 s.

## What is left

With only overlapping faults, 37 of 8,000 seeds failed before rule 1 was added, and 15 of 3,000 failed at f5017a5. The
two figures do not differ, so these rules fix the staged cases and not the storms. [the README](../docs/known-issues.md) has what fails there.
The likeliest fix is to judge a driver's link by its progress, as links between nodes are.

Errors may still go on for 5 s after a heal. On real processes, after one fault of about 25 s, the last error came 0.4 s
after a partition had healed, and 1.9 to 2.6 s after packet loss had ended (seven runs). A link must prove itself with a
full-size transfer, and TCP may wait a second before it tries. With an allowance of 1.5 s, 12 of 4,000 seeds failed. With
3 s, one seed with three lossy nodes gave an error after 4.5 s. So the allowance was left as it was.

## Measuring it again

```sh
cargo test --profile checked -p treadle-sim --test staged_faults deadlines
```

The seeds from 5,000,000,000 are storms:

```sh
cargo run --profile checked -p treadle-sim -- search 3000 --from 5000000000
```
