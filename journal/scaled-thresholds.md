# Each of the simulator's seeds draws a scale for the size thresholds

## The problem

The simulator's values have at most 1 MiB, and most of the bulk paths begin at 16 MiB. Invitations, byte credit, reads in ranges, streamed inputs
and portions had been simulated only once, [with constants that were shrunk by hand](byte-credit.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Larger values | Every piece is checksummed and copied for real, so a seed would take hundreds of times as long. |
| A structure with a field for each threshold, each drawn by itself | Several must stay multiples of others, such as a step and its window. Each constant would also leave the file that explains it. |
| **One shift for all, which the node and the transport carry** | Each use of a threshold is `scale.of(THRESHOLD)`. |

## The choice

`protocol/scale.rs`. Half of the seeds keep the real sizes, and the others divide them by 256 or 512. Seeds with values of 1 MiB divide by 16 or 32, if at all.
The scale is drawn from a generator of its own, so a seed that keeps the real sizes takes the course that it did.
`the_first_seeds_take_the_bulk_paths` fails if one of the paths is no longer reached. Striping and spilling were reached before, through small stores.

It found no bug. The 1,992 seeds of the fixed ranges passed, and so did 699 of 700 storms. The other, 5000000426, had the real sizes. In it the subtask of a rerun
called an actor that had ended, which the promises list as a limit, and which the oracle does not trace to a subtask.

These are not scaled: the relay's credit and fragments, the budget of repairs, the size of a packet, and the limits under which a value stays with its owner.
The simulator takes no samples of memory, so an invitation or a reservation is never delayed or refused there.

## Wrong guesses

We expected missed deadlines, as in the run by hand, from the round trips that small ranges need on slow links. None came.

## Measuring it again

```sh
cargo run --profile checked --package treadle-sim -- search 700 --from 5000000000
```
