# A tester's attempts on deposits, kept memory and the cuts in packets

The tester wrote none of that code, and began at 0d256dcf. The host's load was between 10 and 200.

## What broke

- [Kept heaps got actors killed](../bugs/kept-heaps-got-actors-killed.md).
- [A warm store got fast allocations killed](../bugs/warm-store-got-fast-allocations-killed.md), and kept an idle node busy.

## What held

All 2,302 reads gave the right types and checksums, in 90 s each on one node and on three. Each was of 400 or 500 pieces from one
output: bytes, text, pickles, arrays and tables, with lengths around 8 bytes, 2 KiB and 1 MiB, and with repeats. The makers and readers were
tasks, threaded and async actors, streams and the driver. Gets timed out midway, ran on three threads, and ran beside forks and a thread that held
the GIL for 1.3 s. Meanwhile tasks were cancelled, workers were killed, and workers and nodes were paused.

Replies that ride with acknowledgements, the cork and pings that vouch were only read. No way was seen for a one-way loss to go unnoticed:
a ping vouches only if the one before it was answered. No corrupt piece was injected in mid-transfer.

## Two tests that had failed once

`test_only_the_idempotent_tasks_on_a_slow_node_that_may_be_retried_are_started_again` passed 40 of 40 with eight copies at once on 32 cores, and 22 of 48 with
eight copies on two cores. A node with a tenth of a core counts as slow only if its peers can get 45% of one. So the test needs spare cores, and
the system is right to find no slow node without them. Nothing was changed.

`test_many_small_results_fit_on_a_small_node` passed 144 of 144 at a moderate load, with up to eight copies on two cores. At nice 19 and a load of 140 to 200,
after the fixes above, it failed 1 of 60. The kernel's report showed 141 MiB in the node and 13 in the worker, so the generator was paced. The node usually peaks at
86 to 106 MiB. Pausing the driver, slowing the node tenfold, stalling its disk and holding the objects for 75 s each left it under 107. The cause was not found.

Of 143 related tests at nice 19 and that load, three timed out. `test_copies_are_repaired_between_ten_kills` lost an object. It kills at fixed intervals, so
starved repairs would explain that, but the run was not traced. In 110 later kills on a busy machine, a repair took 0.14 to 0.56 s of the test's 1.5 s.
Fifteen of those could not be timed, because the stores shrank a little for other reasons.

## Tests that had been changed

| Test | Verdict |
|---|---|
| `the_frames_behind_a_deferred_copy_wait_for_it_and_keep_their_order` | Rightly replaced. The tests of deposits check order too. |
| The unknown kind of attachment in `tests/framing.rs` | As strict. The old number has a case of its own. |
| The arena's sizes in `fuzz/sockets.rs` | As strict, and it now sends notices too. |
