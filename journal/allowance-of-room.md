# A job that waits for room has an allowance in real bytes

## The problem

[Admission](admission-by-room.md) refused a job whose estimate was larger than the cluster, unless it showed in a few steps that it dropped its results.
An independent trial found five correct jobs that passed alone, and were refused or starved beside a neighbour. Each time a guess had decided.

## The choice

**A stopped job runs what its reader waits for until it has really grown by its allowance, and is refused only after that.** The limit of 16 steps is gone.
The allowance keeps to the margins of the banker's rule, and is given only while no other job has much left to store, as before.

| Option | Why it lost (on paper) |
|---|---|
| Mend each guess: read `num_returns`, allow more steps, draw the sample elsewhere | The next program defeats the next guess. |
| A third of the room for every job that waits | A job of 60% that waits beside a service of 50% takes room that later jobs could have used, for as long as the service runs. |
| **An eighth, or a third for a job that would not fit the margins even in its turn** | Such a job is refused within a stated time, or holds up later jobs anyway. |

Part of a task's inputs is of no use to it. So a task that needs more than the allowance is still given only one input, unless its job is to be refused.

## The figures

Two nodes held 200 MiB. "After" is one run each, on a busy machine.

| Job | Neighbour | Before | After |
|---|---|---|---|
| A loop of `wait(num_returns=20)` over 150% | idle, 5% | refused | 11 s |
| The same results, got one by one and dropped in batches of 32 | idle, 5% | refused | 18 s |
| A need of 30%, whose first and last results are large | idle, 5% | refused, 4 of 4 | 4 s |
| `combine(a(i), b(i))`, which keeps nothing | idle, 5% | refused, 4 of 6 | 13 s |
| The loop of `wait` over 60% | a service, 50% | still waiting after 100 s | 7 s |

## The price

- A job that really is too large takes up to a third of the room before it is refused, and one that waits in `get` for all its results takes up to an eighth.
- A step is taken once a tick, so a reader of single results is slow until its estimate has fallen.
- The simulator's oracle does not check that a refused job had used its allowance. Only `tests/scheduling/test_waiting_for_room.py` does.

## What random seeds found

Of the 500 seeds from 17,000,000,000, two fail with this change, and neither has been traced to its cause. The first 300 passed before it, but any change to admission gives a seed another course.

- In 17000000222, a job of four times the cluster's room is refused sooner than the oracle allows. Its allowance was zero in its last verdicts.
- In 17000000292, a driver waits for over 30 s for a task that a worker submitted. That worker holds no task back for room, so the wait may be for an input.
