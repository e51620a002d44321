# Starting a zygote made the store cold

## How it showed

A node that had touched all of its store took 307,000 page faults in its first job. The profile had `copy_page_range` and `do_wp_page`.

Found by a developer, while measuring the [warm store](../warm-store.md).

## The cause

A node starts a zygote or a submitted command with `fork`, since it must run code before `exec`. A fork copies the page tables of the
whole store and write-protects every page, so each faults again at its next write, even after the child has become another program.

## The fix

A node's slabs have `MADV_DONTFORK` (`treadle-net/src/memory/pool.rs`).

## The cost

One system call for each slab.

## The test

`test_warm_memory_is_obtained_in_advance_serves_the_first_job_and_gives_way_to_a_task` in `tests/faults/test_memory_budget.py`.
