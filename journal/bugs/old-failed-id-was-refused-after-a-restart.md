# An id that had failed long ago was refused after a restart

## How it showed

With a full history, `submit --id` exited with 75 after a restart of all nodes.

Found by a black-box test of the operator's tools.

## The cause

The earliest record told since when nothing had been dropped. A small one from an old disk fitted into the room that was left,
so records that had been dropped since then seemed to be missing.

## The fix

That time is now the one at which the latest records fill nine tenths of the table, which no earlier record can change.

## The cost

A missing record in the earliest tenth of a full history counts as dropped. Successes are remembered separately.

## The test

`an_old_record_that_fits_into_a_full_table_does_not_hide_that_later_ones_were_dropped` in `crates/treadle-core/src/job_history/table.rs`.
