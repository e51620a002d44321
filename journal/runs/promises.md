# Log: what Treadle promised at a92818d

Each row is one promise that can be checked. The sources are the requirements that Treadle was built to, the README and
the pages of `docs/`, which are named without their `.md`. **The list is fixed: a later change to the documents removes
no row.** The last column is what an independent black-box check of real processes found at a92818d, together with
directed cases: **held**, **broken** or not checked. [stricter-check](stricter-check.md) has later runs.

"The runs" are 30 runs of five nodes and three drivers (two in a few) under mixed load: 2.1 million requests, and 472
faults in 319 episodes, 153 of them with two faults at once. They had no disk, memory or hour-long faults. A name in
`code` in the last column is that of the directed case which showed the bug.

## The requirements

| | Promise | Source | Found |
|---|---|---|---|
| B1 | An object counts as saved only once it is sealed on a live node and its owner has acknowledged it. | requirements | **held** for 337,000 objects in the runs. But once, `wait` reported a 40 MiB `put` as ready while its driver could send no large packet to any node (no reproducer). |
| B2 | Every get of a saved object returns those exact bytes or an explicit lost error, never partial or different data. | requirements; promises 1 | **broken** by a directed case: `categorical_codes_change_width`, `polars_list_of_categories_loses_rows`, `frames_share_their_labels`. In the runs it held: 884,000 values compared |
| B3 | All readers of one ref get the same bytes, even if its task is nondeterministic and ran twice. | requirements; promises 1 | **held** for each ref in the runs; **broken** for a stream as a whole: `generator_retry_mixes_two_runs` |
| B4 | A task or an actor's call starts only after all of its inputs are saved. | requirements; promises 2 | **held**: 19,000 timed checks in the runs |
| B5 | wait(k) reports only saved objects (an exception, a cancellation and a dead actor count as saved results). | requirements; promises 3 | **held**: 19,000 timed checks in the runs |
| B6 | An object that was reported ready never becomes pending again. | requirements; promises 3 | **broken** by a directed case: `ready_reverts_in_borrower`. In the runs it held: 58,000 polls of up to 40 saved refs |
| B7 | A wait that cannot return k saved objects while a listed one is lost raises the lost error and names the refs. | requirements; promises 3 | **held**: one test, with a lost object and its dependent |
| B8 | If an object's owner or only copy is lost, every waiter (get, wait, queued task, actor call, dependents) has the bytes or an error within 30 s of the fault, under load and on both sides of a cut. | requirements; promises 4 | **broken** on a slow or lossy driver link: `large_get_delays_news_of_a_loss`, and one error after 36 s in the runs. Ten more requests on lossy links took 32 to 52 s and succeeded. |
| B9 | With 1,000,000 outstanding waits, heartbeat handling has a p99 under 100 ms in every 10 s window, their release included. | requirements; promises 5 | **held**: one test with 1,000,000 waits on 4 nodes; all 480 heartbeats within 100 ms |
| B10 | No healthy node is given up on. | requirements; promises 5 | **broken** by a directed case: `loopback_nodes_declared_dead_when_a_machine_joins`, `many_memory_sizes_freeze_a_node`. In the runs it held and in the tests of B9 and B22 |
| B11 | Under overload a submission may be refused with backpressure, and a refused task never runs. | requirements; promises 6 | **held**: one test; all 15,969 accepted tasks ran once, and the refused one never |
| B12 | Notifications may be late but are never dropped: once faults end, every waiter is answered. | requirements; promises 6 | **broken** by a directed case: `futures_hang_after_thread_limit`, `exit_actor_at_start_hangs_calls`. In the runs it held: no request was left unanswered |
| B13 | Killing, pausing, cutting off or restarting a node loses nothing that was saved while its owner lives, apart from the four listed cases. | requirements; promises 7 | **held** in the runs; **broken** by the documented ways to restart: `restart_listed_alive_before_repair_is_done`, `status_lists_catching_up_node_as_alive`, `drain_with_full_stores_loses_small_values` |
| B14 | A node that returns with an old or empty disk answers nothing from it. | requirements; promises 7 | **held**: 97 restarts with old, stale and empty folders, and no wrong value |
| B15 | What can be computed again is computed again, and is not waited for. | requirements; promises 7 | **broken**: `generator_item_not_computed_again`, `returned_task_result_is_not_recomputed`, `task_with_large_argument_not_computed_again`, `task_with_ref_in_list_not_computed_again` |
| B16 | A pause, a partition or a stalled disk never causes a final loss. | requirements; promises | **held** for pauses and partitions in the runs; disks not checked |
| B17 | A non-final lost error occurs only while a fault keeps the owner or every copy out of reach, or a rerun is slow. | requirements; promises | **broken**: `lossy_node_declares_healthy_objects_lost`, and 244 errors in the runs |
| B18 | A task that meets a non-final loss and may be retried spends no retry, and runs when the source is back. | requirements; promises; working | **held**: 27,800 transient errors in the runs, each retried until it was settled |
| B19 | Only a task with no retry left, or an actor's call in flight, may fail because its process died or was given up on. | requirements; promises | **broken** by a directed case: `node_that_cannot_start_workers_fails_the_job`, `terminate_fails_finished_call`. In the runs it held: the 707 other errors all had an allowed cause |
| B20 | Exhausted memory or disk, and a borrower that was silent for an hour, give typed errors. | requirements; promises | **broken** by a directed case: `plain_map_job_gets_nodes_killed_by_the_kernel`, `full_cluster_with_a_silent_node_hangs`. In the runs it held for a full disk (`OutOfDiskError`, 3 tests); the rest not checked |
| B21 | Callback flood: a million queued readiness checks cannot starve heartbeats. | requirements | **held**: one test with 1,000,000 waits on 4 nodes; all 480 heartbeats within 100 ms |
| B22 | Fan-out storm: 50,000 tasks on one hot object, or 200,000 waiters on a dying node, do not stall the owner. | requirements | **held**: one test; 50,000 tasks in 1.8 s, and 200,000 waiters told in 14.5 s |
| B23 | Re-entrancy: resolving an object inline never deadlocks the process, under contention too. | requirements | **broken** by a directed case: `finalizer_deadlocks_first_pickle`. In the runs it held: one test; 9,600 nested callbacks that call `get`, from 16 threads |
| B24 | A 2,000 by 2,000 shuffle of 4 million small objects completes with every byte right, and stalls no other job. | requirements | **held** with 8-byte pieces on 4 nodes, twice, once through a power cut; other jobs not checked |
| B25 | The runtime works on up to 1,000 machines, with many nodes on each. | requirements | not checked |
| B26 | Owners push batched readiness to subscribers, and an object that is already ready resolves on the spot. | requirements | not checked |

## Faults

| | Promise | Source | Found |
|---|---|---|---|
| D1 | After 2 s of silence a node or worker gets no new work, its tasks also start elsewhere, and readers use other copies. | promises | **held** as far as clients can see, in the runs |
| D2 | A driver whose node is suspect, drained or losing packets moves to another node, and its job goes on. | promises; cluster; sharing | **held** in the runs, and in 14 tests with lossy nodes and links |
| D3 | A pause or a partition of up to 10 s causes no error. | promises | **broken** by a directed case: `to_parquet_is_corrupted_after_a_short_pause`, `short_disk_stall_fails_tasks_for_good`. In the runs it held for errors: none in the first 10 s of any pause or partition. But see B3. |
| D4 | After 15 s a silent node's copies are replaced on other nodes, and nothing is deleted. | promises; cluster | **held** as far as clients can see, in the runs |
| D5 | Within 5 s of a fault's end everything that was saved can be read again, and waiting tasks go on. | promises | **held** but for one read, 8.3 s after a slow link recovered (no reproducer) |
| D6 | A value that is not small has two copies, on different machines, before it is reported ready. | promises; ray | **broken** by a directed case: `striped_result_is_saved_with_both_copies_on_one_machine`. In the runs it held: 6 tests on two machines, and 97 kills and restarts |
| D7 | A saved object whose ref a task made and returned outlives that task's worker. | promises; ray | **held** for loss: 164,000 requests on returned refs in the runs. But see B15 and B17. |
| D8 | A repair is due 30 s after the first copy was lost, plus the time to copy; a later second loss loses nothing. | promises | **broken** by a directed case: `copies_on_a_dead_disk_are_never_replaced`. In the runs it held: 4 tests with a second loss 35 s later |
| D9 | `is_final` is true only for data that is lost for good, and it is true for such data. | promises | **broken**: `loss_never_final_after_all_nodes_restart`. No error in the runs was wrongly final. |
| D10 | After a non-final error, getting the same ref again gives the value once the fault is over. | promises; working | **held**: 27,800 transient errors in the runs, each retried until it was settled |
| D11 | A task or call that has not started waits for its inputs through a fault, even with `max_retries=0`. | working | **held**: 27,800 transient errors in the runs, each retried until it was settled |
| D12 | A non-final error that escapes from a task never becomes its result, unless it has `max_retries=0` or raises `from None`. | working; ray | **held**: 77,000 requests for tasks that call `get`, in the runs |
| D13 | A task with `max_retries=0` never runs twice. | promises; cluster | **held**: 28,000 tasks in the runs |
| D14 | A recomputed result is accepted only if it has the same bytes as the old one. | ray | **held** in the runs (see B2) |
| D15 | At 768 MiB of unfinished tasks `.remote()` blocks for up to 10 s, and then raises `BackpressureError`. | promises 6 | **broken** by a directed case: `restartable_actors_fill_backlog`. In the runs it held: one test; refused at 761 MiB of arguments, after 10.0 s |
| D16 | A partition that a third node bridges is relayed after about 3 s, and causes no error in reads, tasks or actor calls. | cluster | **held**: 28 bridged, star, ring and pair partitions in the runs, and 6 tests with 90 MiB objects |
| D17 | A transfer that stalls for about 2 s goes to another node; a lossy node is listed as degraded, and returns by itself within seconds. | cluster | **held** for the driver's own objects; **broken** for returned refs (see B17) |
| D18 | A driver on a lossy machine goes on after 15 s, using that machine alone. | cluster | not checked |
| D19 | A slow link is not a fault: a read waits for a slow peer that has the only copy, and no task runs twice for it. | cluster | **held**: 22 slow links in the runs and 7 tests, with no error. But see B8. |
| D20 | A machine that gets under a sixth of its CPUs is degraded in about 2 s, and its tasks are also started elsewhere. | cluster | not checked |
| D21 | Copies are checked about every 10 minutes, and before a drain; a damaged copy is replaced and never served. | cluster | **broken**: `damage_to_one_object_loses_its_neighbours` |

## Actors, generators and cancellation

| | Promise | Source | Found |
|---|---|---|---|
| D22 | An actor runs each caller's calls in order, through faults too, and runs each once unless `max_task_retries` is set. | index; working; promises | **broken** by a directed case: `interrupted_actor_call_runs_out_of_order`. In the runs it held: 582,000 calls |
| D23 | An actor with `max_restarts=0` keeps its state through a pause or a partition, and its calls stay queued. | promises; working | **held** in the runs, with 402 restarts |
| D24 | An actor with `max_restarts` is restarted when its process dies or after 15 s of silence, and the driver is warned. | promises; working | **broken**: `healthy_actor_reset_when_creator_is_cut_off` |
| D25 | A call to an actor that is being restarted waits and then runs; only a call in flight fails. | ray; promises | **held** in the runs, with 402 restarts |
| D26 | An actor ends when its last handle is dropped, and only then (or by `kill`, `exit_actor`, or its owner's death). | index; ray | **broken**: `timeout_kills_unrelated_work`, `dropped_actor_in_a_cycle_blocks_its_successor` |
| D27 | `next` on a generator may raise the non-final error and can be called again; no item is skipped or repeated. | working; ray | **held** for 26,000 streams in the runs; **broken** if the order of items varies: `generator_retry_mixes_two_runs` |
| D28 | Items that a generator yielded before a cancellation or an exception stay readable. | ray | not checked |
| D29 | A generator's unread items are limited by its backpressure option, and it stops waiting if its reader drops it or dies. | ray | **broken**: `lost_reader_blocks_actor` |
| D30 | `cancel` ends a task with `TaskCancelledError`, and ends at once a task that waits for a lost input. | ray; working | **broken** by a directed case: `cancelled_task_is_requeued`. In the runs it held: 22,000 cancellations of running or queued tasks; lost inputs not checked |
| D31 | A task with `timeout=` is stopped with `TaskTimeoutError` after running that long. | ray | **held**: one test |
| D32 | A task's exception is raised by `get` as both `RayTaskError` and its own class, with the remote traceback. | ray; index | **broken** by a directed case: `exception_with_an_args_property_loses_its_class`. In the runs it held for the class: 46,000 gets |
| D33 | Processes that a task starts are killed when its worker ends, unless they left its process group. | ray | not checked |

## Running a cluster

| | Promise | Source | Found |
|---|---|---|---|
| D34 | There is no head node: any member admits nodes, any may leave, and every command works through any member. | cluster; README | **held**: every node was restarted or drained in the runs |
| D35 | Nodes that start together with the same `--join` list form one cluster; split clusters merge when an old address is reused. | cluster | **broken**: `two_nodes_restarted_in_a_short_partition_never_rejoin` |
| D36 | A node refuses nodes, drivers and commands of another version, and names both versions. | cluster | not checked |
| D37 | A drain moves every copy before the node exits, so that restarting one machine at a time loses no objects. | cluster; sharing | **held** for 32 drains in the runs; **broken** when stores are full: `drain_with_full_stores_loses_small_values` |
| D38 | A drain gives running work 30 s; a task that it ends runs again without using a retry. | cluster; sharing | **broken** by a directed case: `drain_never_ends_beside_a_busy_actor`. In the runs it held for the rerun, in 32 drains with `--timeout 5` |
| D39 | `treadle drain` fails if objects were lost, the node died first, or no node takes the copies, and otherwise succeeds. | cluster | **broken** by a directed case: `drain_that_ends_an_actor_loses_its_puts`. In the runs it held: 32 drains, and 2 that found no room |
| D40 | A joining node is listed as catching up, not alive, until repairs are done; the next machine may be restarted once it is alive. | cluster; sharing | **broken**: `restart_listed_alive_before_repair_is_done`, `status_lists_catching_up_node_as_alive` |
| D41 | `status` shows data with one copy as soon as a node is suspect. | cluster; promises | **broken** by a directed case: `both_copies_on_one_machine_when_the_other_is_full`. In the runs it held: 4 tests; the figure lags by up to about 3 s |
| D42 | A job ends when its driver exits or dies; a silent driver keeps its objects and actors for an hour. | cluster | **broken** by a directed case: `a_job_that_ends_during_a_short_partition_is_lost_for_good`. In the runs it held for exits, and for silences of up to 60 s |
| D43 | `treadle stop` kills a job's workers and frees its objects on every node; its driver gets `JobStoppedError`. | cluster | **held**: one test |
| D44 | A node spills at 80% of its store, and needs about 128 MiB beside the store to read spilled objects. | cluster | not checked |
| D45 | A node removes only its own files from `--dir`, and jobs still start while that disk is stalled. | cluster | **broken**: `no_job_starts_after_a_long_disk_stall` |
| D46 | Each log is rotated at 4 MiB, and a stalled disk drops lines and does not stall the node. | cluster | **broken**: `task_that_prints_hangs_on_a_stalled_disk` |

## Security

| | Promise | Source | Found |
|---|---|---|---|
| D47 | Connections are authenticated and encrypted; without the key, the port gives only the version. | cluster; README | **held** for a wrong key (one test); the rest not checked |
| D48 | Without a token the HTTP port gives only `/ready` and `/metrics`, with no names; a plain dashboard link shows no commands, errors or output, changes nothing, and expires. | cluster | **broken**: `a_plain_dashboard_link_shows_what_a_crashed_worker_printed` |
| D49 | A node's files, socket and shared memory are closed to other users. | cluster | **broken**: `a_stranger_who_owns_the_parent_of_dir_reads_spilled_objects`, `workers_import_from_the_folder_where_the_node_started` |
| D50 | Someone on the network path can cause only silence, and nothing is deleted. | cluster | not checked |
| D51 | A flood of connections keeps out only its own address, and cannot use up a node's descriptors. | cluster | **broken**: `idle_connections_of_a_local_user_kill_starting_workers` |

## Sharing

| | Promise | Source | Found |
|---|---|---|---|
| D52 | Jobs get equal shares of the CPUs, and one job never runs more tasks than a node's CPUs allow. | sharing; cluster | not checked |
| D53 | A function that takes under 100 ms starts within about 100 ms even when long tasks fill every CPU. | sharing; cluster | not checked |
| D54 | A task that is blocked in `get` or `wait` holds no CPU, so nested tasks do not deadlock. | cluster; ray | **broken** by a directed case: `get_while_function_loads_keeps_cpu`. In the runs it held: 18,000 requests for nested trees |
| D55 | At the memory limit the node acts before the kernel; a killed task that may fit alone reruns without using a retry, and others get `OutOfMemoryError`. | sharing | **broken**: `plain_map_job_gets_nodes_killed_by_the_kernel`, `tasks_waiting_on_one_actor_exhaust_memory` |
| D56 | `submit` exits with the job's status (143 if stopped, 75 if unknown), and the job survives a hang-up. | sharing | **broken**: `submit_exits_with_the_wrong_status_when_it_cannot_print` |
| D57 | `stop` sends SIGTERM to a submitted command and all that it started, and SIGKILL 3 s later. | sharing | **broken**: `stop_leaves_the_processes_of_a_busy_job_running` |
| D58 | Every job is in the history (2,000 records or 32 MiB, 64 KiB of output each) with its true outcome, and `lost` is corrected after a partition. | sharing | **broken**: `a_failed_driver_is_listed_as_succeeded_after_a_short_pause` |
| D59 | The history survives the loss of a node, and a restart of all nodes if its folder does. | sharing | **broken**: `a_rolling_restart_loses_the_job_history` |

## Code, Ray's API and data frames

| | Promise | Source | Found |
|---|---|---|---|
| D60 | `working_dir` and `py_modules` (up to 256 MiB and 50,000 files) reach every worker with no shared file system, less what is excluded. | working | **broken**: `task_working_dir_is_another_folders` |
| D61 | `env_vars` are set before user code is imported; five start-up variables fail with `RuntimeEnvSetupError` if they differ. | working | not checked |
| D62 | `pip` and `uv` packages are built once a machine and come before the node's; a failure raises `RuntimeEnvSetupError`, and the next task tries again. | working | **broken**: `pip_gives_a_job_another_jobs_package` |
| D63 | A task's or actor's `runtime_env` is inherited by what it submits, and a worker serves only one environment. | working | not checked |
| D64 | What tasks print reaches the driver (1,000 lines at once, then 50 a second, with a count of the rest), and all of it reaches the node's log. | working | not checked |
| D65 | `why` explains a pending ref, deadlocks included; `timeline` has one slice for each finished attempt. | working; ray | not checked |
| D66 | A Ray Core program runs after `import treadle as ray`, and rows marked "same" behave as in Ray. | ray; README | **broken**: `remote_callback_stops_pickling` |
| D67 | A missing feature is never silently ignored: it raises `UnsupportedError` or Python's own error. | ray | **broken**: `rayignore_is_silently_ignored` |
| D68 | Resources, labels and node affinity are obeyed, and a large task is not starved by small ones. | ray | not checked |
| D69 | `await ref` and `ref.future()` work, and a callback may block or call `get`. | ray | **broken** by a directed case: `finalizer_stops_every_future`. In the runs it held: awaits, and the test of B23 |
| D70 | `Executor`, `Pool`, `ActorPool`, `Queue`, joblib and `as_completed` behave as their originals. | ray; working; api | **broken**: `pool_silently_differs_from_the_standard_one`, `queue_loses_an_item_after_a_pause` |
| D71 | Tables, arrays and their slices come back equal to what went in, with the same bytes on any worker. | dataframes | **broken** by a directed case: `categorical_codes_change_width`. In the runs it held for pyarrow slices: 3,300 small shuffles |
| D72 | NumPy and Arrow values are read without a copy and are read-only; pandas and Polars frames may be changed. | dataframes; index | **broken** by a directed case: `pandas_frame_cannot_be_changed`, `ufunc_at_destroys_saved_array`. In the runs it held in part: NumPy arrays stayed intact through 3 pauses and a shutdown |
| D73 | Dask gives the same results as on its own scheduler, keeps rows in order, and survives a node's death. | dataframes | **broken**: `dask_shuffle_adds_rows_to_a_bags_frame` |
| D74 | Modin 0.37 and Daft 0.7 run unchanged after `install_as_ray()`. | dataframes; ray | not checked |
| D75 | Objects are freed when their last ref is dropped, and never earlier. | ray; dataframes | **broken** by a directed case: `refs_in_exception_are_freed`. In the runs it held: never freed early. In 3 runs a few copies were left 20 s after the last ref was dropped; in none of 19 after 90 s. |
| D76 | The README's and the quick start's commands work as written, and the main shuffle takes about 2 s on 32 cores. | README; index | not checked |

## Promises that the first list lacked

A second reading of the same sources found these. The runs did not look for them, though directed cases broke B28, B29,
B30, D77, D78 and D88.

| | Promise | Source |
|---|---|---|
| B27 | Other jobs' small tasks keep a p99 under 250 ms while the main job runs. | requirements |
| B28 | A drain, a worker's retirement, another task's timeout and an actor's orderly exit lose nothing that was saved. | requirements |
| B29 | A loss of every copy is judged for each object, and is never excused by a restart that followed Treadle's word that the last one was complete. | requirements |
| B30 | The 30 s run from the fault, and only the waiter's own pause stops them. A further fault or a slow link adds nothing. | requirements; promises |
| B31 | Forty main jobs run at once on 400 machines, and so does one of 5,000 by 5,000. | requirements |
| D77 | A file that a task writes, with the same bytes in every run, is a lasting result: a pause does not damage it afterwards. | promises; dataframes |
| D78 | `treadle up`, `systemctl restart`, `/ready` and `status` all give the same sign that the next machine may be restarted. | cluster; sharing |
| D79 | SIGINT or a second SIGTERM ends a node at once, and the cluster treats that as a crash. | cluster |
| D80 | Large jobs divide the cluster into node sets, so that a node's failure affects one job. A set grows when its stores are full. | cluster |
| D81 | A node's extra slots do not grow with the number of jobs, and a job's own tasks start in order. | cluster |
| D82 | Tasks with over 16 MiB of inputs run together only if all their inputs fit in the store. | cluster |
| D83 | Nodes that were relayed go back to their own link as soon as it works, and a relay holds at most about 36 MiB for others. | cluster |
| D84 | A silent job gives up its CPUs, and stays beyond the hour while a node is unreachable too. | cluster |
| D85 | The key cannot be derived from a token, a new key ends every token, Prometheus's token only lists addresses, and nobody submits without the key. | cluster; sharing |
| D86 | The dashboard loads nothing from other sites, and polls no node while nobody views it. | cluster |
| D87 | The files in `deploy/` work as their tops say, Prometheus follows nodes as they come and go, and its alerts fire. | cluster |
| D88 | A job's name stands for the running job of that name, or else the last. `logs --job --follow` gives its output. | sharing |
| D89 | A submitted command runs in a copy of its `--working-dir`, takes no slot, and is never run again. | sharing |
| D90 | A running job is saved every 5 s, and a node whose disk is stalled or full still serves the history. | sharing |
| D91 | `memory=` is scheduled as a resource. A memory kill hits the job that is furthest over its share, and an actor only as a last resort. | sharing |
| D92 | A run that only recomputes a lost result and times out is started again with twice the time. | ray |
| D93 | A task that has been blocked for an hour is discarded only if nobody holds a ref to its result. | working |
| D94 | An exception that nobody reads is printed, and a crashed worker's error quotes the output that it had not sent. | ray; working |
| D95 | `retry_exceptions`, `max_calls`, concurrency groups and `max_pending_calls` work as in Ray. | ray |
| D96 | After `exit_actor` no further call starts, and running code has 5 s to finish. | ray |
| D97 | Another job never sees an actor's name, and a handle that was looked up does not keep its actor alive. | ray |
| D98 | All the refs of a generator with `num_returns=N` fail together if it raises midway. | ray |
| D99 | Refs in reference cycles are collected when a store is four fifths full, and refs that a function captured are freed with it. | ray |
| D100 | `wait` moves no bytes, and a task that polls with `timeout=0` lets its children start. | ray |
| D101 | Work that no node matches waits with a warning, and runs when a matching node joins. | ray |
| D102 | A worker never sees two values of `CUDA_VISIBLE_DEVICES`, and its numeric libraries get as many threads as it has CPUs. | ray |
| D103 | `init` refuses another minor version of Python, and a package of another version on a worker gives one warning. | working |
| D104 | Sent code is removed a minute after its last worker, and the cache of environments stays under 10 GiB. | working |
| D105 | Dask's `persist` returns once its chunks are saved. The first error is raised and cancels the rest, and shuffles that cannot work are refused. | dataframes |
| D106 | A type checker checks `f.remote(...)` against `f`, and knows what `get` returns. | working |

## The eighteen rows that were never checked

At a92818d the runs and the directed cases had not checked B25, B26, D18, D20, D28, D33, D36, D44, D50, D52, D53, D61, D63, D64, D65, D68, D74 or D76 at all.
[A later log](check-of-clocks-and-silences.md) has B25, B26, D20, D44, D53, D64 and D65. These checks cover the others:

| | What checks it |
|---|---|
| D18 | `make check-promises`, whenever a `lose-` fault hits the machine of a driver. The 15 s are not timed. |
| D28 | `make check-promises`, in `ended_stream`. |
| D33 | `make check-promises`, in `children`. |
| D36 | `make check-versions`. |
| D50 | `make check-attacks`. |
| D52 | `cpus_are_a_limit` checks the limit. Nothing checks equal shares under faults. |
| D61 | `make check-promises`, in `environments`, but not the five start-up variables. |
| D63 | `make check-promises`, in `environments`. |
| D68 | `make check-promises`, in `placement`, but not starvation beyond the 30 s of `mixed_cpus`. |
| D74 | `make check-libraries`. |
| D76 | `make check-wheel`, but not the 2 s. |

## Where the documents promise less

The requirements say: "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. A node that comes back with an old or empty disk catches up before it votes or answers. Never lose data that was confirmed as saved, or data that can't be replaced."

| | The documents say | That is less than | Source |
|---|---|---|---|
| L1 | A read may raise a non-final error during a partition, loss, pause or slow rerun, and the driver must write a retry loop. Dask raises it too. | A fault "may cost time" only. The requirements do ask for an error in 30 s when the owner or only copy is lost, but a slow rerun has lost nothing. | promises; working; dataframes |
| L2 | Saved data is lost for good if its two copies go within 30 s plus the time to copy. | "Never lose data that was confirmed as saved." | promises |
| L3 | An object is confirmed as saved with one copy if no second node can be reached, and nothing tells the program. A driver on a lossy machine does so for all new objects. | The same: one kill then loses it. | promises; cluster |
| L4 | Copies are never synced to disk, and a node that returns serves nothing from its old disk. A restart of all nodes, or an upgrade, loses every object. | The same, and "catches up": the disk is discarded even when it has the last copy. | promises; sharing |
| L5 | A small value lives only in its owner's memory, and any saved object is lost with its owner unless a task returned its ref to a living caller. A ref that an actor keeps or passes as an argument is not covered. | "Never lose data that was confirmed as saved": one kill is enough. Promise 7 on the same page says that a kill loses nothing that was saved. | promises |
| L6 | A driver that is silent for an hour loses its job, and a borrower that is silent for an hour may find its object freed. | A pause or a cut costs only time. | promises; cluster |
| L7 | An actor's state has no copy, and with `max_restarts` a pause of 15 s resets it. A drain also ends it after 30 s. | A pause never costs a right answer; never lose data that can't be replaced. | promises; working; sharing |
| L8 | A task with no retry left, or an actor's call in flight, may fail when its process is only given up on. | A pause or a cut costs only time. | promises |
| L9 | With `max_retries=0`, or `raise ... from None`, a transient error becomes the task's saved result. | The same. It is not among the exceptions in promises.md. | working |
| L10 | A catching-up node "runs tasks and accepts copies", and is listed as alive without waiting for copies that have no room or for nodes that do not answer. | "Catches up before it votes or answers", and "alive" as the sign that the next machine may be restarted. | cluster |
| L11 | A task is not run again once its caller has dropped a ref that was nested in its arguments. Generator items (streaming and `"dynamic"`) are not computed again. | Promise 7: whatever can be computed again is. | ray; known-bugs |
| L12 | A finished task may run twice, and a crashing one more often than `max_retries` says. | The limit that the user set. | ray |
| L13 | A task that only a silent node can run, or a call to an actor that is being restarted, waits without limit and without an error. For up to an hour a dead node's errors are not final. | "An error within 30 seconds instead of hanging", where the node is gone for good. | working; ray; promises |
| L14 | A large `put` returns before its object is saved. | Not less than the requirements, but a returned `put` is no confirmation. | promises |
| L15 | An object may be reported ready until its loss is noticed, and a later `wait` on it may raise. | "wait(k) reports only saved objects." | promises |
| L16 | A submitted job dies with its node and is not run again; SIGTERM exits at once if every other node is leaving. | A kill or a restart costs only time. | sharing; cluster |
| L17 | Clusters that formed apart stay apart unless an old address is used again. | A restart costs only time. | cluster |
| L18 | `dask.array.store` into a `numpy.memmap` silently leaves it unchanged; Dask's annotations and callbacks are ignored. | Never a wrong answer, and ray.md's "never silently ignores". | dataframes |
| L19 | Only earlier versions have run on 400 machines. | The required 400, and up to 1,000, machines. | README |
| L20 | Known bugs lists waiters with no answer after 30 s, errors without cause, and errors more than 5 s after a fault. | B8, B17, D5 and D16. | known-bugs |
