# Waiting has its own budget of simulated events

## The problem

The simulator finds livelocks by giving each run a budget of events, which was 3 million for each node. Seed 91943 used
that up while it waited out the hour after a death that could not be proved. Nothing was looping: 40 processes were
being kept for the silent node, and each sent keepalives and probes twice a second. That cost grows with the number of
*parties*, meaning nodes and processes, and with seconds. It does not grow with nodes alone.

## The options

**A separate budget for waiting** (cd729a2). Over 15,000 seeds, no run's work took more than 161,033 events for each
node, and no wait took more than 44 for each party in a second. So work got a million for each node, and waiting got 100
for each party and second. A wait may then cost more in all than before, if there are more than about eight parties to a
node. Everything else may cost less.

An independent review found that no endless run can pass this budget. A loop in which no time passes earns nothing,
since the budget is paid out once a simulated second. One wait ends in an hour or fails as a leak, and each further wait
costs 150 s from the budget for work, which is never refilled. The review planted loops that begin with the wait. 7 of
seeds 0 to 299 have such a wait.

| Planted | Old budget fails | New budget fails |
|---|---|---|
| A loop that takes no time, or 200 µs a turn | 7 | 7 |
| A wait that starts again for ever | 7 | 7, about seven times later |
| A loop of 1 ms a turn | 0 | 6 |
| A loop of 5 ms a turn | 0 | 0 |
| A loop of 1 ms a turn, in seed 91943 | **yes** | **no** |

So the new budget is stricter nearly everywhere, but not everywhere. Of seeds 200,000 to 214,999, which all pass, 394
wait. In those, the room that is left for a loop is a median of 0.11 of what it was. In 2 of them it is more, by up to
1.6 times, and in seed 91943, with 30 parties on 2 nodes, it is 3.8 times. What can pass there is a busy loop in a run
that ends anyway, and we accepted that. Seed 91943 by then needed only 4.4 of the old budget's 6 million, so it no
longer guards this change.

**The same rate, averaged over each minute** (9be6abf). At 01a83bb, seed 2000104852 spent 2,574 of its 2,400 events in
its first second of waiting, and then ended, at 30 for each party and second in all. So the budget was held to each
minute instead.

**A token bucket** (fdba003). A second independent review found the budget by the minute as strict on endless loops, but
looser than it need be in a wait's first minute. It planted loops in a copy of 01a83bb, in the 7 seeds that wait and in
seed 91943. Each column counts the seeds that fail.

| Planted | cd729a2 | By the minute | A token bucket that holds 5 s |
|---|---|---|---|
| An endless loop that takes no time, or 200 µs a turn | 8 | 8 | 8 |
| The same at 1 ms, 2 ms and 5 ms a turn | 6, 4, 0 | 6, 4, 0 | 6, 4, not tried |
| A wait that starts again for ever | 8 | 8 | not tried |
| 10,000 turns at once, as the wait begins | 8 | **0** | 7 |
| 20 s of 1 ms a turn, as the wait begins | 6 | **2** | 4 |
| 100,000 turns at once, half an hour in | 0 | 7 | 8 |
| Two minutes of 1 ms a turn, half an hour in | 0 | 6 | 6 |

## The choice

We adopted the token bucket, which passes seed 2000104852. The endless loops fail in the same seeds as before, up to
56 s later. Seeds 200,000 to 205,999 passed under both earlier budgets at 9be6abf. In their 157 waits and the 9 above,
no minute cost over 42 events for each party and second, and no burst needed over 1.24 s of saved budget.

## Wrong guesses

We twice took a long or bursty run for an endless one. And our first fix for the burst was looser than it needed to be.

## Measuring it again

The planted loops were not committed. This command runs the seeds that the review used:

```sh
cargo run --profile checked -p treadle-sim -- search 15000 --from 200000
```
