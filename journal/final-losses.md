# A loss is final only when every node has reported

## The problem

A final error becomes the result of every task that meets it, so it must never be wrong. But
[holders repair replicas without the owner](repair-by-holders.md), and
[workers become heirs without the driver](inheritance.md). So any node that is out of touch may have a replica or a
record that seems to be lost.

## The options

| Option | Result |
|---|---|
| Count only the nodes that the owner knew as holders (d97c000) | It gave a false final error in the simulator, in seed 3000024674 at that commit. |
| **Wait for every node that may be alive** (f6bbc3b) | Chosen. |

## The choice

A loss is final only when every node that may be alive is in touch, and has had time to report what it has. Until then,
waiters get [a transient error](transient-losses.md), which still comes within 30 s.

The price is that one vanished machine keeps unrelated losses from being final until it returns or expires, which takes
an hour.

## Wrong guesses

The first rule assumed that an owner's list of holders was complete. It stopped being complete when holders began to
repair replicas by themselves.

## Measuring it again

At d97c000, this command shows the false error:

```sh
cargo run --profile checked -p treadle-sim -- replay 3000024674
```
