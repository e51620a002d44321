# A large task reserves CPUs as they come free

## The problem

A node started the best task that fitted its free CPUs. So a task that needed two CPUs never started while tasks of one
CPU kept coming.

## The options

Only the last option was built (983686c), so there are no figures to compare.

| Option | Result |
|---|---|
| Start the best task that fits | Large tasks starve. |
| Start tasks in strict order | The node would stand idle behind an hour-long task, or for good behind an actor. |
| **Reserve what comes free, but only while that looks like being enough** | Chosen. |

## The choice

The first waiting task that does not fit may reserve CPUs as they come free. Later tasks may still use whatever it does
not need, as in backfill scheduling.

A task reserves only if it can hope to fit. The node does not count on an actor to end, nor on a task that has run for
more than half as long as the large task has waited. So among tasks of some length, the large task waits about three
times that length. A reservation never leaves slots idle for longer than the large task had already waited.

## Wrong guesses

The first test could pass without the fix, because its small tasks could all end at once. Their lengths now vary
(c7d5554).

## Measuring it again

```sh
pytest -k test_resources
```
