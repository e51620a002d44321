# The reruns of past shuffles filled the disks for ever

## How it showed

A job kept the totals of twelve shuffles, each of which fitted several times over. After one restart the maps of all twelve ran again together, filled every disk, and no reducer could start.

Found by a black-box test of reruns.

## The cause

Every lost result was run again at once, with all its freed inputs, and with no regard to room.

## The fix

A rerun that gathers four or more freed inputs waits for its turn while those that are under way need more than half of the stores (`owner/tasks/rerun_pacing.rs`). One may always run, and so may whatever it needs. If nothing has been made for 10 s, or twice a task's usual time, one more is admitted.

## The cost

Large past stages are made again one after another. Each finished task keeps its result's size. Each process paces only its own reruns, and the items of generators are not counted.

## The test

`reruns_of_past_shuffles_fill_the_disks_for_ever`, among the fixed issues.
