# The test of closures measured one point of a sawtooth

## How it showed

`test_the_closures_of_finished_tasks_do_not_pile_up` once saw its driver grow by 840 MiB, against a limit of 700. It usually saw 335.

Found by a developer, in a run of the disruptive tests.

## The cause

It was no leak, and did not depend on earlier tests, as we had guessed. The limit was older than [the lineage's budgets](../lineage-budgets.md), under which that test's cluster lets
a driver keep 768 MiB of closures, besides the first 64 MiB. In every run the driver grew to 842 MiB by step 1,100, stayed there until the cut's spare copies were made, and fell to about 200.
The second and third teeth were the same. The test looked only after step 1,500, so it failed if the last 450 steps were quicker than the cut.

## The fix

The test keeps its cluster, its work and its limit, and waits for the cut that is under way. A second test has a cluster whose budget is 512 MiB, and looks after every step.
For a while only the second existed, which had made the failing test's budget smaller.

## The cost

None. The product is unchanged.

## The test

That test, and `test_the_closures_of_finished_tasks_never_pass_their_budget`.
