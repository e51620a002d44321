# The profile denied a hot key beside a shared input

## How it showed

Every call of a join had one table of 50 MiB. One also had a partition of 20 MiB, where the others had 200 KB. The profile called it a straggler, and said that
its input did not explain that.

Found by a tester of the profile.

## The cause

A hot key needs three times the median input, and the shared table counts in both.

## The fix

A straggler's sentence gives its input and the median, and claims nothing about them. It is still not named as a hot key, since the profile does not know which inputs are shared.

## The cost

None.

## The test

`a_straggler_is_shown_with_its_input_since_a_shared_table_can_hide_a_hot_key` in `crates/treadle-node/src/profile_view.rs`.
