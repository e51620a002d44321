# Serve a worker's small C++ objects from mimalloc

## The problem

After [tables were grouped](tables-in-groups.md), glibc's `malloc` and `free` were 21% of the Arrow job's profile. pyarrow makes six
small objects for each column of each slice, and a task frees 70,000 of them at once.

### The roofline, derived afterwards from recorded figures

An allocator that cost nothing would save those 21%. The five pairs of medians below save 5 to 15%, so about half of it.

## The options

The first three were timed on the job's own Python, in µs for each piece, twice each on a busy machine.

| | Result |
|---|---|
| glibc without fastbins, as before | 7.8 and 7.4 |
| glibc with `tcache_count=65535` | 13.0 and 13.4. We had expected it to match mimalloc with no new library. |
| mimalloc as all of `malloc`, preloaded | 5.8 and 7.0. But an idle worker would keep its freed arrays, and a library loaded with `RTLD_DEEPBIND` would give glibc what `strdup` took from mimalloc. |
| Only `operator new` and `delete`, loaded with `RTLD_GLOBAL` | About as fast in the runtime, and needs no variable. But a library with its own copy of the C++ runtime would `free` such objects. |
| **`operator new` up to 1 KiB, and a `free` that takes both kinds of block, preloaded** | Kept. |
| The same with huge pages | 19.0 against 19.8 in the runtime, which is noise, and [fresh huge pages are dear](fresh-pages.md). |

The rivals' hazards were reasoned, not provoked. In the runtime, taking turns on each of five cores, a worker's medians for each Arrow piece fell
from 19.4, 19.7, 23.0, 24.4 and 18.1 µs to 17.3, 17.8, 19.5, 23.2 and 15.6. Runs side by side on different cores had shown no gain at all.
Polars has its own allocator, and pandas showed no clear change.

## The choice

`crates/treadle-alloc` is preloaded only into [zygotes that import pyarrow](preloading.md), since no other worker was seen to gain. The
zygote removes the variable, so no subprocess has it. A node that is started with any `LD_PRELOAD`, even an empty one, adds none.

Workers that import pyarrow themselves, such as those of tasks with two CPUs, keep glibc. So do those of a Treadle whose path has a space,
a colon or a dollar, which the loader cannot be given.

## Wrong guesses

We took it to be enough that `malloc_trim` also trims mimalloc. But an idle worker calls it only if glibc's heap has grown, so one that had
freed six million objects kept 903 MiB, where glibc kept 70. Such a worker now counts its page faults as growth too, for one system call
after each task. A failed `new`, `RTLD_DEEPBIND`, a private C++ runtime, DuckDB and 1,000 forks beside allocating threads all behaved as before.

## Measuring it again

```sh
python bench/table_job.py arrow
LD_PRELOAD= python bench/table_job.py arrow
```
