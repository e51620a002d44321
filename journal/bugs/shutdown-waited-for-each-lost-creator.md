# `shutdown` waited in turn for each former creator on a lost machine

## How it showed

Ten workers had once created actors, and their machine then lost power. `shutdown` took 27 s.

Found by an independent tester of the fixes.

## The cause

The driver asks about ending actors by way of each creator. It did not watch them, so each seemed healthy and cost 3 s.

## The fix

Once it has begun to ask, the driver watches all the creators. A question whose creator is given up on goes straight to the
node, even if it has been sent to that creator already. A creator likewise watches the holders that it waits for.

## The cost

A creator that had been silent for 2 s was passed over, [which lost files](pause-at-shutdown-lost-a-file.md).

## The test

`test_a_jobs_end_does_not_wait_in_turn_for_each_former_creator_on_a_lost_machine`.
