# The bugs, by subject

Each file says how a bug showed, its cause, its fix, what that cost, and its test. The [known issues](../../docs/known-issues.md) say which
are still open. The subjects are model-labelled, from the titles, and each bug is listed once, so search this page too. Add a line for a new file.

| Part | Subjects |
|---|---|
| Tasks and actors | [Scheduling and resources](#scheduling-and-resources); [Placement groups](#placement-groups); [Retries and second attempts](#retries-and-second-attempts); [Cancellation and timeouts](#cancellation-and-timeouts); [Generators](#generators); [Actors](#actors); [The end of an actor, a worker or a job](#the-end-of-an-actor-a-worker-or-a-job); [Threads, processes and descriptors](#threads-processes-and-descriptors) |
| Objects | [Values and exceptions](#values-and-exceptions); [Tables](#tables); [Refs and their owners](#refs-and-their-owners); [Computing a result again](#computing-a-result-again); [Copies and repair](#copies-and-repair); [Shuffles and streamed inputs](#shuffles-and-streamed-inputs); [Memory](#memory); [Disks and spilling](#disks-and-spilling) |
| The cluster | [Waiters and their deadlines](#waiters-and-their-deadlines); [Links and partitions](#links-and-partitions); [A driver's link](#a-drivers-link); [Joining, restarting and membership](#joining-restarting-and-membership); [Drains](#drains); [The scaler and deployment files](#the-scaler-and-deployment-files); [Commands, logs and monitoring](#commands-logs-and-monitoring); [Security](#security) |
| Jobs | [Code, packages and folders](#code-packages-and-folders); [Submitted and stopped jobs](#submitted-and-stopped-jobs); [The job history](#the-job-history); [Resumed runs](#resumed-runs); [Shared names, publishing and detached actors](#shared-names-publishing-and-detached-actors) |
| Libraries | [Queue](#queue); [Pool, Executor and joblib](#pool-executor-and-joblib); [Dask and xarray](#dask-and-xarray); [Ray's libraries, Modin and Daft](#rays-libraries-modin-and-daft) |

## Tasks and actors

### Scheduling and resources

- [A busy job's short tasks waited for their ration](a-busy-jobs-short-tasks-waited-for-their-ration.md)
- [An actor whose handle was in a reference cycle kept its CPU](actor-in-a-cycle-kept-its-cpu.md)
- [An actor shares what it lent with another actor](actor-shares-what-it-lent.md)
- [Busy children held back the task that their parents needed](busy-children-held-a-task-back.md)
- [A task that computed beside a pending future lent out its CPU](computing-task-lent-its-cpu.md)
- [A GPU was given out twice without need](gpu-used-twice-without-need.md)
- [A GPU was given out while its last process stayed](gpu-was-given-out-while-its-process-stayed.md)
- [Hidden GPUs were counted](hidden-gpus-were-counted.md)
- [Idle workers that had returned a put were never ended](idle-workers-never-ended.md)
- [The loss of a large machine hid a healthy one](large-machine-hides-a-small-one.md)
- [A task that sleeps several times beside a future lends its CPU](later-sleeps-lend-the-cpu.md)
- [Later tasks starved an earlier one](later-tasks-starved-an-earlier-one.md)
- [Many kinds of task stalled a node](many-classes-stall-a-node.md)
- [Beyond 64 jobs, each new worker retired the one that was needed next](many-jobs-retired-each-others-workers.md)
- [Pinned tasks stranded an actor on a full node](recall-takes-the-wrong-class.md)
- [A task went back and forth to a node that could not start it, while other nodes were idle](recalled-task-goes-back-to-a-blocked-node.md)
- [A retry waited for the GPU of its first attempt's grandchild](retry-waited-for-its-grandchilds-gpu.md)
- [A silent job takes the CPUs that it gave up](silent-job-takes-the-cpus-that-it-gave-up.md)
- [A silent user of an actor keeps its GPU](silent-user-keeps-an-actors-gpu.md)
- [Six sixths did not fit in one](six-sixths-did-not-fit.md)
- [The slowest small jobs lost half of their share](slowest-small-jobs-lost-their-share.md)
- [A soft affinity that gave way crashed the driver](soft-affinity-crashed-the-driver.md)
- [One unfit node failed tasks that other nodes could have run](unfit-node-fails-tasks.md)
- [A task that waited kept what the awaited work needed](wait-keeps-its-slot.md)
- [A task that only waited for its children counted as long](waiting-parent-counted-as-long.md)
- [Tasks that waited for one actor each got a process](waiting-tasks-fill-the-node.md)
- [A worker waited for ever for a task that was in its own queue](worker-waits-for-a-task-in-its-own-queue.md)

### Placement groups

- [The removal of a group left its silent actor alive](removal-left-a-silent-actor-alive.md)
- [Small groups starved a large task](small-groups-starved-a-large-task.md)
- [A task waited for its group's silent creator, and nobody was told](task-waited-for-a-silent-groups-creator.md)
- [A waiting group took a ready group's place](waiting-group-took-a-ready-groups-place.md)

### Retries and second attempts

- [A task was run again minutes late](a-task-was-run-again-minutes-late.md)
- [A brief task crashed twice as often as its limit allowed](brief-task-crashed-too-often.md)
- [An attempt that had lost, or was parked, dropped the tasks that it submitted last](ended-attempt-dropped-its-last-tasks.md)
- [A superseded attempt's grandchildren ran on](losers-grandchildren-ran-on.md)
- [A superseded attempt's other threads run for a moment when it wakes](losers-thread-writes-after-a-pause.md)
- [An attempt that had lost overwrote later output](losing-attempt-overwrote-later-output.md)
- [The retries of a dead node's tasks killed several more nodes at once](lost-tasks-killed-several-nodes-at-once.md)
- [An old miss counted against a task that had run since](old-miss-counted-against-a-retry.md)
- [One kill of a node's workers spent two attempts](one-kill-spent-two-attempts.md)
- [The orderly end of its owner interrupted a losing attempt](owners-exit-interrupted-a-losing-attempt.md)
- [A paused worker was killed to make room for its own task's second attempt](paused-worker-was-killed-for-its-second-attempt.md)
- [A superseded attempt that was queued started when its node woke](queued-loser-started-after-a-pause.md)
- [A second attempt failed a task whose first attempt was running well](second-attempt-failed-a-running-task.md)
- [An idempotent task's second attempt waited for its first one's resource](second-attempt-waited-for-its-firsts-resource.md)
- [A pause of 4 s ran tasks twice](short-pause-ran-tasks-twice.md)
- [After a short pause, a task with two retries ran thousands of times](speculative-attempt-was-retried-without-limit.md)
- [An attempt that had lost to another was interrupted](superseded-attempt-was-interrupted.md)
- [Unlike tasks, and actors, escaped the quarantine](unlike-tasks-and-actors-escaped-the-quarantine.md)

### Cancellation and timeouts

- [A recursive cancellation missed what a future's callback had submitted](cancel-missed-a-callbacks-children.md)
- [A recursive cancellation missed the children that a kept thread pool had submitted](cancel-missed-a-thread-pools-children.md)
- [A recursive cancellation misses the children of a parked task](cancel-misses-children-of-a-parked-task.md)
- [A cancellation was lost if it arrived during a finalizer](cancellation-lost-in-a-finalizer.md)
- [A cancellation missed a task](cancellation-was-lost.md)
- [A killed task's descendants ran on](descendants-outlived-a-killed-task.md)
- [A forced cancellation lost what earlier tasks had put](forced-cancel-lost-earlier-objects.md)
- [A forced cancellation missed a child that a gentle one had reached](forced-cancel-missed-a-left-child.md)
- [A halt spared a subprocess that had left the worker's session](halt-spared-a-subprocess-in-its-own-session.md)
- [A halted task saw its children cancelled](halted-task-saw-its-children-cancelled.md)
- [An attempt that had lost cancelled its calls to actors](losing-attempt-cancelled-its-calls.md)
- [A native call goes on in a halted worker that must stay](native-call-outlasts-a-halt.md)
- [A short pause of a worker timed its task out](paused-worker-timed-out.md)
- [Stopping a task ended what an earlier task's thread had started](stopping-a-task-lost-a-threads-work.md)
- [A task that was sent to a paused worker timed out without having started](task-sent-to-a-paused-worker-timed-out.md)
- [Timed tasks left hundreds of idle workers behind](timed-tasks-left-workers-behind.md)
- [Timed tasks that leave threads pile up workers](timed-tasks-with-threads-pile-up-workers.md)
- [One task's timeout lost what another task had made](timeout-kills-an-owner.md)
- [A task's timeout lost what an earlier task's thread had put meanwhile](timeout-loses-an-earlier-threads-put.md)
- [A task timed out while its code was fetched](timeout-ran-while-code-was-fetched.md)

### Generators

- [An async stream ended early after a timeout](async-stream-ended-early-after-a-timeout.md)
- [A stream was cut short, or an actor's end was ignored](batched-result-was-overtaken.md)
- [A cancelled generator did not run its `finally` clause](cancelled-generator-skipped-its-finally.md)
- [A cancelled generator went on waiting for its window](cancelled-generator-waited-for-its-window.md)
- [A generator outran its caller, and its reports filled the node](generator-outran-its-caller.md)
- [A generator outruns a small node](generator-outruns-a-small-node.md)
- [A generator ran on for a silent caller, and its reports filled the node](generator-ran-on-for-a-silent-caller.md)
- [Threads that shared a generator lost some of its items](generator-skips-items-between-threads.md)
- [An item that could not be repeated failed its running stream, or was tried for ever](item-that-could-not-be-repeated-broke-its-stream.md)
- [An item was lost for good because its running generator held a name](item-was-lost-while-its-generator-held-a-name.md)
- [A generator's item with one replica failed for good](item-with-one-replica-failed-for-good.md)
- [A dynamic generator was run again for ever, to repeat its own error](lost-error-of-a-dynamic-generator-was-rerun-for-ever.md)
- [A pause ended a generator for good](pause-ended-a-generator.md)
- [A stopped program's generator filled the disks](released-generator-filled-the-disks.md)
- [A repetition gave up an item that it had already passed](repetition-gave-up-an-item-that-it-had-passed.md)
- [The generator of a silent reader kept its GPU](silent-readers-generator-kept-its-gpu.md)
- [A stream mixed the items of two runs](stream-mixed-two-runs.md)

### Actors

- [An actor's death lost the large exception of its argument](actor-lost-its-arguments-large-exception.md)
- [`ActorPool` skipped a result that was out of reach](actor-pool-skipped-a-result.md)
- [An unreachable actor's error named no ref](an-unreachable-actors-error-named-no-ref.md)
- [A call that was made after `kill` reached the old instance](call-after-kill-reached-old-instance.md)
- [An interrupted call was overtaken on an actor with concurrency groups](call-overtaken-beside-another-group.md)
- [A creator that was cut off from the driver reset a healthy actor](creator-cut-off-from-the-driver-reset-an-actor.md)
- [A finished task kept an actor alive](finished-task-kept-an-actor-alive.md)
- [A flood of calls in one concurrency group took quadratic time](flood-in-one-group-took-quadratic-time.md)
- [The flood read an actor just after a freeze that had become long](flood-read-an-actor-just-after-a-long-freeze.md)
- [`get_if_exists` gave the handle of an actor that had just ended](get-if-exists-gave-a-dead-actor.md)
- [A partition that healed just in time reset a healthy actor](healing-partition-reset-a-healthy-actor.md)
- [An interrupted call ran after its caller's later calls](interrupted-call-was-overtaken.md)
- [An owner that was cut off restarted a healthy actor](isolated-owner-restarted-its-actor.md)
- [Living actors filled the backlog](living-actors-filled-the-backlog.md)
- [A lost machine blocked actors on healthy ones](lost-machine-blocked-healthy-actors.md)
- [One odd name broke `treadle actors` for everybody](one-odd-name-broke-the-list-of-actors.md)
- [A long pause fails an actor that reads meanwhile](pause-fails-an-actor-that-reads.md)
- [A task that was paused just before it created a named actor failed](paused-attempt-found-its-name-taken.md)
- [Queued calls filled their actor, or held back another group](queued-calls-killed-their-actor.md)
- [The error for a name that was taken kept that name's actor alive](refused-name-kept-the-actor.md)
- [A replaced actor ended an actor that its lent task was using](replaced-actor-ended-a-needed-helper.md)
- [A replaced actor's tasks kept the next instance's from starting](replaced-actor-kept-its-tasks-running.md)
- [An actor that was replaced during a pause lost what it had put](replaced-actor-loses-its-puts.md)
- [A restarted actor finds its child's name taken](restart-finds-its-childs-name-taken.md)
- [A short pause failed a task that created a named actor](short-pause-ended-a-named-actor.md)
- [A short pause of an actor's creator failed a call](short-pause-of-a-creator-failed-a-call.md)
- [A slow constructor prolongs the errors of an actor's silence](slow-constructor-prolongs-an-actors-silence.md)
- [A starting actor is restarted by a driver that has lost TCP](starting-actor-is-restarted-without-tcp.md)

### The end of an actor, a worker or a job

- [An actor's orderly end halted the actors that it had created](actors-end-halted-its-actors.md)
- [Actors that have each other's handles lose their last calls to each other](actors-in-a-cycle-lose-their-last-calls.md)
- [An actor that ended with its owner lost its puts](child-actor-killed-with-its-puts.md)
- [An actor's end ended a writer before its sibling had flushed](creator-ended-a-writer-before-its-sibling.md)
- [A worker that ended dropped its last writes](ended-worker-drops-writes.md)
- [A worker that ended left libraries' writers unfinished](ended-worker-leaves-writers-open.md)
- [A worker that ended called a writer's finalizer twice](ending-worker-finalized-a-writer-twice.md)
- [An actor that exited in good order dropped accepted work](exiting-actor-drops-work.md)
- [An exiting driver was warned that the cluster had ended its job](exiting-driver-warned-that-its-job-was-ended.md)
- [An actor that was halted as it ended killed its own actors unflushed](halted-creator-killed-its-actors.md)
- [An actor that was dropped just before its job's end lost its buffered writes](jobs-end-cut-a-dropped-actor-short.md)
- [A job's end dropped a writer's last calls, or still killed it unflushed](jobs-end-cut-turns-short.md)
- [A job's end dropped the last call of an actor that had ended](jobs-end-dropped-an-actors-last-call.md)
- [A job's end killed an actor that was waiting for its turn to end](jobs-end-killed-an-actor-that-waited-its-turn.md)
- [An actor that was kept for its name starved a last task](kept-actor-starved-a-last-task.md)
- [A `kill` after `__ray_terminate__` lost the actor's clean-up](kill-after-terminate-lost-the-clean-up.md)
- [`kill` did not stop an actor that was exiting](kill-missed-an-exiting-actor.md)
- [A killed actor's handle kept a writer from finishing its file](killed-holder-kept-a-writer-unflushed.md)
- [A last call did not find its sibling by name](last-call-did-not-find-a-name.md)
- [A failed last call went unreported if its actor had made any call before](last-call-of-an-actor-that-had-called-before.md)
- [A task that a last call had submitted did not find a name](last-calls-task-did-not-find-a-name.md)
- [A short pause as `shutdown` began lost a writer's file](pause-at-shutdown-lost-a-file.md)
- [`shutdown` passed over a creator that became suspect while it was asked](shutdown-passed-over-a-creator-that-became-suspect.md)
- [A shutdown waited for a machine that had crashed](shutdown-waited-for-a-crashed-machine.md)
- [`shutdown` waited for a silent creator that had no actors left](shutdown-waited-for-a-creator-with-no-actors.md)
- [`shutdown` waited in turn for each former creator on a lost machine](shutdown-waited-for-each-lost-creator.md)
- [`shutdown` waited for actors that were made after it began](shutdown-waited-for-later-actors.md)
- [Unnamed siblings ran their hooks together](unnamed-siblings-ran-their-hooks-together.md)
- [What tasks had left behind was destroyed in silence](workers-leftovers-were-destroyed-in-silence.md)

### Threads, processes and descriptors

- [A blocked standard error stalled a driver](a-blocked-standard-error-stalled-a-driver.md)
- [A million futures delayed every waiter of their process](a-million-futures-delayed-every-waiter.md)
- [A once-cell deadlocked a finalizer or a signal handler](a-once-cell-deadlocked-a-finalizer.md)
- [A timed-out await kept memory](a-timed-out-await-kept-memory.md)
- [A process outlived the task and the job that had started it](child-outlives-its-worker.md)
- [A remote driver that had finished died of SIGABRT](driver-aborted-at-exit.md)
- [A failed `await` kept its caller's local variables](failed-await-kept-its-callers-locals.md)
- [A call that had failed for want of a thread ran after all](failed-call-ran-after-all.md)
- [A program that had failed did not exit](failed-program-waited-for-its-executor.md)
- [First imports raced with each other, and with the exit](first-imports-raced.md)
- [A job in a forked child ran its parent's globals](forked-job-runs-parents-globals.md)
- [A future hung in a thread that outlived the main one](future-hung-after-the-main-thread.md)
- [Futures depended on one thread](futures-depended-on-one-thread.md)
- [A node aborted when a task had used up the threads](node-aborts-without-threads.md)
- [A node that could open no file ended its workers](node-out-of-descriptors-ended-its-workers.md)
- [In a patient job, each future of a lost piece blocked its caller for a second](patient-futures-blocked-their-caller.md)
- [Each pause doubled the threads that settle futures](paused-callbacks-multiplied-their-threads.md)
- [A node took a descriptor twice, and lost a process's later large values](peek-took-a-descriptor-twice.md)
- [Threads that polled a future deadlocked on a crowded machine](polling-threads-kept-the-cpu.md)
- [The search for a job's files kept a node's spare threads alive](search-for-files-kept-spare-threads.md)
- [SIGTERM to a node's process group killed a zygote that was starting](sigterm-killed-a-starting-zygote.md)
- [SIGTERM to a node's process group killed its workers](sigterm-to-the-group-killed-the-workers.md)
- [A node of up to four CPUs took a second to exit](small-node-took-a-second-to-exit.md)
- [A worker that had used up its descriptors died](worker-out-of-descriptors-died.md)
- [Nested tasks used up the descriptors of a zygote](zygote-runs-out-of-descriptors.md)

## Objects

### Values and exceptions

- [A reader could change a saved array](a-reader-could-change-a-saved-array.md)
- [Reading a result reset the script's own class](a-result-reset-the-scripts-class.md)
- [A `remote` method could not be pickled once it had been called](a-used-remote-method-could-not-be-pickled.md)
- [The state that values now keep broke three that had worked](added-state-broke-working-values.md)
- [An exception lost its class](an-exception-lost-its-class.md)
- [Annotations were lost or refused on newer Pythons](annotations-were-lost-or-refused.md)
- [A distribution that is an argument loses the driver's seed](argument-loses-its-seed.md)
- [The `obj` of an `AttributeError`'s subclass was sent wrongly](attribute-errors-obj-is-sent-wrongly.md)
- [A cache arrived without most of its items](cache-arrived-without-its-items.md)
- [A caching file system could not be returned](cached-file-system-could-not-be-returned.md)
- [A captured ref reset its function's state](captured-ref-reset-a-functions-state.md)
- [A class lost its attributes between tasks](class-attributes-were-reset-between-tasks.md)
- [An exception arrived with other `args` than it was raised with](exception-arrived-with-other-args.md)
- [An exception lost what it was raised from](exception-lost-its-cause.md)
- [Some exceptions that plain pickle carries arrived broken](exception-that-pickle-carries-was-broken.md)
- [A function saw the refs of another function's class](function-saw-another-functions-refs.md)
- [Huge pages made a sparse array 500 times as large](huge-pages-bloated-sparse-arrays.md)
- [A returned instance of a class with slots could not be read](instances-with-slots-could-not-be-read.md)
- [The fix that keeps a script's classes gave two wrong answers](keeping-a-class-left-others-stale.md)
- [A large exception lost its parts](large-exception-lost-its-parts.md)
- [Two locks were held while a value was pickled](locks-held-while-pickling.md)
- [Many views of one object took quadratic time](many-views-of-one-object-took-quadratic-time.md)
- [One `obj` that could not be pickled cost other errors theirs](one-obj-cost-other-errors-theirs.md)
- [Parking a ref walked through the function's whole model](parking-walked-a-whole-model.md)
- [A value could not be sent while another thread imported NumPy](pickling-failed-while-numpy-was-imported.md)
- [Every call drew the same random number](random-numbers-repeated.md)
- [Record arrays came back with another class](record-arrays-came-back-with-another-class.md)
- [A reducer ran twice in a deeply nested result](reducer-ran-twice-in-a-deep-result.md)
- [A remote function from a result was loaded again for every task](returned-function-was-loaded-for-every-task.md)
- [A wide call's refs broke code that rebuilds a container](sequence-of-refs-could-not-be-rebuilt.md)
- [A trial pickling ran a user's reducer twice](trial-pickling-ran-reducers-twice.md)
- [Values lost the state that pickle drops](values-lost-state-that-pickle-drops.md)

### Tables

- [A frame's equal frozen sets were shuffled apart](a-frames-frozen-sets-were-shuffled-apart.md)
- [A map column from Parquet aborted its reader](a-parquet-map-aborted-its-reader.md)
- [An Arrow map lost `keys_sorted`](arrow-map-lost-keys-sorted.md)
- [Frames shared their labels](frames-shared-their-labels.md)
- [`merged` dropped the rows of record batches and arrays](merged-record-batches-lost-rows.md)
- [An older pandas or pyarrow failed without saying why](older-pandas-and-pyarrow-failed-untyped.md)
- [An older Polars changed columns that came through Arrow](older-polars-and-arrow.md)
- [pandas frames came back changed](pandas-frames-came-back-changed.md)
- [pandas frames were read-only](pandas-frames-were-read-only.md)
- [The pandas shuffle had nearly doubled](pandas-shuffle-had-nearly-doubled.md)
- [Polars lost rows and types on the way through Arrow](polars-changed-nested-categories.md)
- [Polars' own pickle changed columns, or could not read them](polars-own-pickle-changed-columns.md)
- [A pickled slice stored all of its column's strings](slice-stored-its-columns-strings.md)
- [Small tables that were read together showed their neighbours](sliced-tables-showed-their-neighbours.md)
- [Small tables arrived as slices of their neighbours](small-tables-arrived-as-slices.md)
- [Sparse columns could not be added after they had been sent](sparse-columns-arrived-unusable.md)
- [A stream's tables depended on which of them arrived together](streamed-tables-depended-on-their-batch.md)

### Refs and their owners

- [A long chain of results with refs inside stalled its owner](chain-of-nested-refs-stalled-its-owner.md)
- [Refs that were pickled by hand died with an idle worker](escaped-refs-die-with-their-worker.md)
- [A worker that exited right after its task kept the task's arguments for 30 s](exiting-worker-kept-its-arguments.md)
- [A ref that the driver had inherited gave an error before the driver had been asked](inherited-ref-fails-before-the-driver-is-asked.md)
- [A worker that was isolated for an hour frees what its driver holds](isolated-worker-frees-what-its-driver-holds.md)
- [A late borrow gives a freed put a second outcome](late-borrow-revives-a-freed-put.md)
- [Three leaks after overlapping faults](leaks-after-overlapping-faults.md)
- [The objects of a vanished node's workers linger](objects-of-a-vanished-node-linger.md)
- [A ref to a freed piece ran its task again, with no fault](ref-to-a-trimmed-piece-reran-its-task.md)
- [A result inside its own argument lingered](result-inside-its-own-argument-lingered.md)
- [A small result that was stored for an heir had lost its inputs](small-result-for-an-heir-kept-no-inputs.md)
- [Small values that were stored for an heir had both copies on one machine](small-values-for-an-heir-on-one-machine.md)
- [A stand-in passed on a ref to a freed `put`](stand-in-passed-on-a-freed-put.md)
- [A small value was lost after it had been stored for an heir](value-stored-for-an-heir-was-lost.md)

### Computing a result again

- [A result was not computed again if a class in it had been sent before](class-that-was-sent-is-not-recomputed.md)
- [A result is not computed again if its creator is silent and its last copy is damaged](damage-is-reported-only-to-a-silent-creator.md)
- [A dead disk cost the lineage of the results that were on it](dead-disk-cost-the-lineage-of-its-results.md)
- [A result with one of SciPy's distributions was not computed again](distribution-was-not-recomputed.md)
- [The driver reruns a task that its dead creator has dropped](driver-reruns-a-task-that-its-dead-creator-has-dropped.md)
- [The driver reruns a task that its silent creator has dropped](driver-reruns-a-task-that-its-silent-creator-has-dropped.md)
- [The items of a dynamic generator are lost if its rerun lacks memory or disk space](dynamic-rerun-that-lacks-memory-is-lost.md)
- [An idempotent task's early rerun repeated a task that was not idempotent](early-rerun-repeated-its-inputs-task.md)
- [A frame with dates was not computed again](frame-with-dates-was-not-recomputed.md)
- [Full disks cut the lineage of a result with one copy](full-disks-cut-the-lineage-of-a-single-copy.md)
- [Results cannot be computed again after every disk was full](full-disks-make-results-unrecoverable.md)
- [A generator holds the GPU that its own rerun needs](generator-holds-what-its-rerun-needs.md)
- [A generator's lost item was not computed again](generator-item-not-computed-again.md)
- [An inherited task was run again for ever](inherited-rerun-read-a-trimmed-piece.md)
- [The hindered rerun of an inherited result went on after its ref was dropped](inherited-rerun-went-on-after-its-ref-was-dropped.md)
- [An inherited result was never computed again](inherited-result-not-recomputed.md)
- [An inherited task lacked an input that a subtask had returned](inherited-task-lacked-a-subtasks-result.md)
- [A result was lost because its input could be made only on a node that had gone](input-of-a-pinned-task-was-not-kept.md)
- [An input with an actor's handle inside is not kept for reruns](input-with-an-actors-handle-is-not-kept.md)
- [The items of a generator that did not return were not computed again](items-of-a-stopped-generator-were-lost.md)
- [A large argument was lost with the result that needed it](large-argument-was-lost-with-its-result.md)
- [A large lineage made tasks fail on full disks](large-lineage-fails-tasks-on-full-disks.md)
- [Lineage fills a disk whose reads are slow](lineage-fills-a-slow-disk.md)
- [A finished task did not keep what its rerun needed](lineage-keeps-nothing.md)
- [The lineage of results that cannot be read fills a slow disk](lineage-of-unreadable-results-fills-a-slow-disk.md)
- [The driver had a result's record, but not its task](lineage-reaches-the-heir-late-or-never.md)
- [The lineage refused a job of 1.6 million tasks](lineage-refused-a-large-job.md)
- [A running generator's lost item was not computed again after one failure](lost-item-stayed-lost-while-its-stream-ran.md)
- [A masked array that had been printed was not computed again](masked-array-was-not-recomputed.md)
- [Lineage was cut while its result's spare replica was on its way](old-refusal-answered-a-request-for-spares.md)
- [The oldest results are not computed again once the lineage has 256 MiB](oldest-lineage-is-forgotten.md)
- [One full disk made results unrecoverable](one-full-disk-makes-results-unrecoverable.md)
- [A pause or a crash during a rerun lost a saved result](pause-during-a-rerun-lost-the-result.md)
- [A ref that was pending when its task ended was not kept for a rerun](pending-ref-was-not-kept-for-a-rerun.md)
- [A task that read a lost result kept the CPU that its rerun needed](reader-kept-the-cpu-that-a-rerun-needed.md)
- [Relayed lineage doubled in each round while the driver was paused](relayed-lineage-doubles-in-each-round.md)
- [A result on an unreadable disk was computed again only after an error](rerun-behind-a-bad-disk-began-too-late.md)
- [Results on a disk that could not be read were not computed again elsewhere](rerun-goes-back-to-an-unreadable-disk.md)
- [The rerun of an endless generator that had crashed was never stopped](rerun-of-a-crashed-generator-was-never-stopped.md)
- [A rerun that ran out of time because of the fault lost its result for good](rerun-that-meets-the-fault-is-final.md)
- [A rerun that times out on a future loses its result](rerun-that-times-out-on-a-future-is-lost.md)
- [A rerun that found no room lost its result for good](rerun-without-room-was-a-final-loss.md)
- [A result with shipped code inside was not computed again](result-named-its-nodes-folder.md)
- [A result was not computed again while its creator was only silent](result-of-a-silent-worker-is-not-recomputed.md)
- [A result that needs an ended actor is not computed again](result-that-needs-an-ended-actor-is-not-recomputed.md)
- [A result with a remote function inside was not computed again](result-with-a-remote-function-was-not-recomputed.md)
- [A result with a script's sentinel was not computed again](result-with-a-sentinel-was-not-recomputed.md)
- [A result with two of the script's classes was not computed again](result-with-two-script-classes-was-not-recomputed.md)
- [The documented retry loop kept the CPU that a rerun needed](retry-loop-kept-the-cpu.md)
- [A deterministic result was pickled differently in another worker](set-with-none-is-not-recomputed.md)
- [A stand-in waited for a piece that its silent creator had dropped](stand-in-waits-for-a-dropped-piece.md)
- [The rerun of a generator that had timed out was given an exception](timed-out-generators-rerun-was-interrupted.md)
- [Reruns that timed out left endless grandchildren](timed-out-reruns-left-endless-grandchildren.md)
- [The reruns of a task whose `get` timed out took every CPU](timed-out-reruns-took-every-cpu.md)
- [Uninitialised memory in a result stopped its rerun](uninitialised-memory-stopped-a-rerun.md)

### Copies and repair

- [Both copies of a saved value were on one machine](both-copies-on-one-machine.md)
- [A broadcast object was fetched again for each reader](broadcast-was-fetched-for-each-reader.md)
- [A result waits for its second copy through one fault after another](commit-meets-one-fault-after-another.md)
- [The corruption drill aimed at the old row](corruption-drill-aimed-at-the-old-row.md)
- [A replica from an abandoned push was never told that its source was unreadable](late-replica-is-not-told-of-damage.md)
- [One full machine failed tasks although two had room](one-full-machine-fails-tasks.md)
- [One machine with two names counted as two machines](one-machine-with-two-names.md)
- [Packing a piece with the highest index overflowed](packing-the-highest-index-overflowed.md)
- [A push overtook its request for room](push-overtook-its-request-for-room.md)
- [A refused replica was not offered the room that had been made for another](refused-replica-missed-the-room-made-for-another.md)
- [A refused restoration was not counted as a commit](refused-restoration-was-not-counted-as-a-commit.md)
- [A repair read runs task by task](repair-read-runs-task-by-task.md)
- [An unlisted replica was not sought while the listed holder was only suspect](unlisted-replica-was-not-sought-while-its-holder-was-suspect.md)

### Shuffles and streamed inputs

- [Each change of a loss made every reader scan its inputs](each-loss-made-every-reader-scan-its-inputs.md)
- [A kept stage gave way to a full disk, and freed nothing](kept-stage-gave-way-but-was-not-trimmed.md)
- [A kept stage stayed for as long as its job](kept-stage-was-never-freed.md)
- [One miss made every reader scan its inputs](one-miss-made-every-reader-scan-its-inputs.md)
- [One miss had the input list sent to every node](one-miss-sent-the-input-list-to-every-node.md)
- [Waiting reducers held back an unrelated reader](reducers-held-back-an-unrelated-reader.md)
- [A task that read its inputs again waited for a paused node without limit](reread-was-never-failed.md)
- [A short column of the grid took a whole stripe](short-column-took-a-whole-stripe.md)
- [A task failed for a streamed input that it had already read](stream-failed-for-an-input-that-it-had-read.md)
- [A stream waited without limit for its own paused node](stream-waited-for-its-paused-node.md)

### Memory

- [An actor was killed for its CPUs or its memory](actor-was-killed-for-cpus-or-memory.md)
- [The arguments of brief tasks filled a node](arguments-of-brief-tasks-filled-a-node.md)
- [The brake killed an actor that only read](brake-killed-a-reader.md)
- [The test of closures measured one point of a sawtooth](closure-test-measured-a-sawtooth.md)
- [The closures of finished tasks piled up](closures-piled-up-in-the-lineage.md)
- [The closures of finished tasks filled a node](finished-tasks-closures-filled-a-node.md)
- [One hungry job killed every pod](hungry-job-killed-every-pod.md)
- [An idle worker's memory got everything else killed](idle-workers-leak-killed-others.md)
- [A job got its nodes killed by the kernel](job-gets-its-nodes-killed.md)
- [Kept heaps got actors killed](kept-heaps-got-actors-killed.md)
- [A large exception got a node killed](large-exception-killed-a-node.md)
- [Many views of one array killed an actor](many-views-killed-an-actor.md)
- [A memory kill lost what earlier tasks had created](memory-kill-lost-earlier-objects.md)
- [The memory of a process that a thread had started was not counted](memory-of-a-threads-child.md)
- [The arguments of calls to a concurrent actor filled its node](queued-arguments-filled-a-node.md)
- [A queued task kept the spilled stripes in memory](queued-task-kept-spilled-stripes.md)
- [A large value kills a small node that relays it](relayed-value-kills-a-node.md)
- [A retired worker's leak killed a bystander](retired-workers-leak-killed-a-bystander.md)
- [Many small results got every node killed](small-results-killed-every-node.md)
- [A soak saw a node's memory grow by 4 MiB](soak-saw-a-node-grow.md)
- [Starting a zygote made the store cold](starting-a-zygote-made-the-store-cold.md)
- [A task failed for memory although a larger node could run it](task-failed-beside-a-larger-node.md)
- [A task that barely fits alone fails beside a small one](task-that-barely-fits-alone-fails.md)
- [Results that waited for a slow disk outgrew a small machine](uncommitted-results-outgrew-a-small-machine.md)
- [A warm store got fast allocations killed](warm-store-got-fast-allocations-killed.md)

### Disks and spilling

- [A task that printed hung on a stalled disk](a-task-that-prints-hangs-on-a-stalled-disk.md)
- [Compaction jumped between runs, and read 28 times as much](compaction-jumped-between-runs.md)
- [Damage to one object lost its neighbours](damage-loses-neighbours.md)
- [A put failed for lack of room although no disk was full](damaged-push-counted-as-a-full-disk.md)
- [The copies on a dead disk were never replaced](dead-disk-is-never-repaired.md)
- [A dead disk on one of two machines refuses new objects](dead-disk-on-one-of-two-machines.md)
- [Deleted spill files passed their checks, and were then lost](deleted-spill-files-passed-their-checks.md)
- [Dropped arguments were kept until a disk was full](dropped-arguments-were-kept-without-limit.md)
- [The first trims freed nothing on a file system without holes](first-trims-freed-nothing-without-holes.md)
- [A full disk kept runs that were partly freed](full-disk-kept-partly-freed-runs.md)
- [Full disks had a task run again early](full-disks-repeated-a-task-early.md)
- [What was on a hung disk of several kept one readable copy](hung-disk-of-several-was-not-repaired.md)
- [A node that joined had every other node read its whole disk, several times over](joining-node-made-every-disk-be-read-at-once.md)
- [A write that succeeded late hid a full disk](late-write-hid-a-full-disk.md)
- [A nearly full disk took no spills](nearly-full-disk-took-no-spills.md)
- [A replica on a failing disk was counted on, because its bad news came too early](news-of-a-bad-replica-overtook-its-acknowledgement.md)
- [No job started after a long disk stall](no-job-starts-after-a-long-disk-stall.md)
- [One bad file made good files unreadable](one-bad-file-failed-the-whole-disk.md)
- [One dead disk of several went unnoticed](one-dead-disk-of-several-went-unnoticed.md)
- [One hung disk of several held results up without end](one-hung-disk-of-several-held-results-up.md)
- [A result waited for a stalled disk although another node had found room](push-never-returns-to-a-full-node.md)
- [A result waits for a peer's stalled disk although its own node has room again](result-waits-for-a-peers-stalled-disk.md)
- [Scrubbing read each run again for every batch](scrubbing-read-a-run-for-each-batch.md)
- [A spill file was reported missing with no disk fault](spill-file-missing.md)
- [Spilling took the whole disk](spilling-took-the-whole-disk.md)
- [A result waited for its node's stalled disk although another node had come back](stalled-commit-ignores-a-node-that-is-back.md)
- [A short stall of a disk failed tasks for good](stalled-disk-fails-tasks.md)
- [Tasks waited on a node with a stalled disk while other nodes were idle](tasks-waited-behind-a-stalled-disk.md)

## The cluster

### Waiters and their deadlines

- [A large value delayed the news of a loss](a-large-value-delayed-the-news-of-a-loss.md)
- [A trickle of bytes kept a driver's waiters waiting](a-trickle-of-bytes-kept-waiters-waiting.md)
- [Answers to old probes restart a silence](answers-to-old-probes-restart-a-silence.md)
- [A record got a whole new deadline if its holder's silence spanned a blackout](blackout-restarts-a-records-deadline.md)
- [A borrower called a whole record lost when one stripe was out of reach](borrower-loses-readable-stripes.md)
- [A damaged copy after a stall restarted a task's deadline](damaged-copy-after-a-stall-restarted-the-deadline.md)
- [A `get` that also waited for a slow task was told of a loss too late](get-beside-a-slow-task-was-told-late.md)
- [A get finds a loss late while it also waits for a slow task](get-finds-a-loss-late-beside-a-slow-task.md)
- [A get that met one object's fault after another's had no answer in 30 s](get-meets-one-fault-after-another.md)
- [A loss never became final after every node had restarted](loss-never-final-after-all-nodes-restart.md)
- [A loss never became final after every node had been sent SIGTERM](loss-never-final-after-sigterm.md)
- [A loss on another machine is not final until its node is restarted](loss-on-another-machine-is-not-final.md)
- [A driver's lossy link delays answers for over 30 s](lossy-driver-link-delays-answers.md)
- [A driver that moved could restart the deadline of a record](move-restarts-a-records-deadline.md)
- [A borrower hears of a result late while packets are lost](news-of-a-result-is-held-up-under-packet-loss.md)
- [A silence that has ended is added to the next](old-silence-is-added-to-a-new-one.md)
- [A waiter was told late if its own node fell silent during another node's silence](own-node-falls-silent-during-a-deadline.md)
- [A borrower's 30 s begin again if the owner dies while its task waits for a silent input](owner-dies-before-telling-its-borrowers.md)
- [A task could be parked for an hour without its waiters being told](parked-task-tells-no-waiter.md)
- [With patience, a ready object became pending again](patience-made-a-ready-object-pending.md)
- [A long get did not always read ahead round a partition](read-ahead-missed-a-short-silence.md)
- [A worker's read of a small value from a driver on a lossy link had no deadline](read-from-a-lossy-owner-has-no-deadline.md)
- [A ready ref became pending again in a borrower](ready-reverted-in-a-borrower.md)
- [A worker whose node had been paused called an object lost before it had searched for it](unlisted-replica-was-not-sought-after-a-pause.md)
- [A driver that had moved called an object lost before it had searched for it](unlisted-replica-was-not-sought.md)
- [A wait or an actor's call meets one fault after another](waiter-meets-one-fault-after-another.md)
- [A get that waited for a task was told late that its other objects could not cross a lossy link](waiting-get-is-told-late-on-a-lossy-link.md)

### Links and partitions

- [A link paused for seconds after a stall had ended](a-link-paused-after-a-stall.md)
- [A node behind a very slow link is still given up on, very rarely](a-node-behind-a-slow-link-is-still-given-up-on.md)
- [A node behind a very slow link was given up on](a-node-behind-a-slow-link-was-given-up-on.md)
- [A link that had recovered stayed slow](a-recovered-link-stayed-slow.md)
- [A full cluster waited for ever for a silent node](full-cluster-waited-for-a-silent-node.md)
- [A healthy node was given up on at the moment that a partition healed](healed-partition-gave-a-node-up.md)
- [An owner on a lossy node declared healthy objects lost](lossy-owner-declares-losses.md)
- [A worker that started after packet loss had ended was given up on at once](new-worker-given-up-as-packet-loss-ends.md)
- [A task with no retry is slow to end on a node that cannot send large packets](node-tries-its-peers-one-by-one-for-a-second-replica.md)
- [Healthy nodes were given up on when the way round a partition was slow](nodes-behind-a-slow-relay-were-given-up-on.md)
- [A node that reaches only one other can be given up on](only-bridge-is-found-too-late.md)
- [A relayed read waited behind a value of the relay's own](relayed-read-waited-behind-the-relays-value.md)
- [A search for a fallback path skipped the only relay that could help](search-skips-the-only-relay.md)
- [Starved nodes give up on each other](starved-nodes-give-up-on-each-other.md)

### A driver's link

- [A driver behind a tunnel recovered late](a-driver-behind-a-tunnel-recovered-late.md)
- [A large put held up all of a remote driver's messages](a-large-put-held-up-a-drivers-messages.md)
- [A large read over a slow link made a driver move, again and again](a-slow-link-made-a-driver-move.md)
- [A driver crossed a partition because its link was silent for a moment](driver-crossed-a-partition.md)
- [A driver does not try a node that its own node had given up on](driver-does-not-try-a-node-that-was-given-up-on.md)
- [A remote driver fails a read just after it has left a lossy node](driver-fails-a-read-just-after-leaving-a-lossy-node.md)
- [A driver stays among lossy nodes although another node is healthy](driver-moves-among-lossy-nodes.md)
- [A driver went over to another cluster during a short fault, and stayed there](driver-moves-to-another-cluster.md)
- [A driver never dialled the address of its node again once that node had left](driver-never-redialled-a-node-that-had-left.md)
- [A remote driver stays at a node that loses packets](driver-stays-at-a-node-that-loses-packets.md)
- [A driver stays for a minute at an isolated node](driver-stays-at-an-isolated-node.md)
- [A driver stayed on a node that could reach no other](driver-stays-on-a-lone-node.md)
- [A driver could stay on a lossy node although a better one was within reach](driver-stays-on-the-worst-node.md)
- [A driver takes its own node for silent, and places no task](driver-takes-its-own-node-for-silent.md)
- [A driver that keeps moving on a lossy link is never given up on](driver-that-keeps-moving-is-never-given-up-on.md)
- [A value crossed a remote driver's link twice](first-read-is-sent-twice.md)
- [A forwarded driver stayed on a lossy node](forwarded-driver-stayed-on-a-lossy-node.md)
- [`init` gave up during a short partition](init-gave-up-in-a-short-partition.md)
- [`init` returned with a node that had just left](init-returns-with-a-node-that-has-left.md)
- [A driver's link that slowed down failed every wait](link-that-slowed-down-failed-every-wait.md)
- [A paused driver failed work that had not started](pause-failed-work-that-awaited-its-code.md)
- [A driver that was paused during a rolling restart never found its cluster again](paused-driver-cannot-find-restarted-nodes.md)
- [A large put was ready although its driver could reach no node](put-is-ready-without-a-node.md)
- [A remote driver's reads waited behind its own large put](reads-waited-behind-a-large-put.md)
- [A remote driver's reads stalled after packet loss had ended](remote-reads-stall-after-packet-loss.md)
- [A driver gave a healthy node up on a stale report](stale-report-gave-a-node-up.md)
- [A worker believed the driver's word that a creator was silent, though it heard that creator itself](stale-word-that-a-creator-is-silent.md)
- [Two faults around a driver's move count as one](two-faults-around-a-drivers-move-count-as-one.md)

### Joining, restarting and membership

- [A restarted node was listed as alive before the repairs were done](alive-too-early.md)
- [Both sides of a long partition forgot each other](both-sides-forgot-each-other.md)
- [Old and new builds did not refuse each other](changed-messages-kept-their-version.md)
- [A clone of a machine had its original declared dead](clone-had-its-original-declared-dead.md)
- [A clone joined while its original was paused](clone-joined-while-its-original-was-paused.md)
- [A replaced machine had its replacement declared dead](dead-machine-killed-its-replacement.md)
- [Each joiner had the stores verified again at full speed](each-joiner-renewed-the-unpaced-verification.md)
- [A healthy node was forgotten through a tunnel](healthy-node-was-forgotten-through-a-tunnel.md)
- [A node that joined during a partial partition never caught up](job-history-stops-at-a-partial-partition.md)
- [A join failed if the first name in its list did not resolve](join-failed-if-the-first-name-was-gone.md)
- [A node that joined through another new node never caught up](joined-through-a-node-that-was-joining.md)
- [A failed dial to a loopback address had healthy nodes declared dead](loopback-refusal-proves-too-much.md)
- [A name with several addresses stopped at a frozen node](name-stopped-at-its-first-node.md)
- [A new node waits for as long as a job needs a vanished machine](new-node-waits-for-a-vanished-machine.md)
- [A new node had caught up before a vanished voter was replaced](node-caught-up-before-a-vanished-voter-was-replaced.md)
- [A node that was cut off never hears that its peers have left](node-never-hears-that-its-peers-left.md)
- [Two nodes that restarted in a short partition never rejoined](nodes-restarted-in-a-partition-never-rejoin.md)
- [One wrong listener in the join list kept a node out](one-wrong-listener-keeps-a-node-out.md)
- [A quick restart failed with "Directory not empty"](quick-restart-found-the-code-folder-not-empty.md)
- [A machine that had been replaced ran on for good](replaced-machine-ran-on.md)
- [A restarted node did not wait for a job that was silent together with its node](restart-beside-a-silent-driver.md)
- [A short pause or partition makes a worker deny that a new node exists](short-fault-denies-a-node-that-has-just-joined.md)
- [A short pause makes a worker deny that a healthy node exists](short-pause-denies-a-healthy-node.md)

### Drains

- [A slow caller was told that its drain had failed](a-slow-caller-was-told-that-its-drain-had-failed.md)
- [A node that was killed during its drain was called alive too early](alive-too-early-after-a-kill-during-a-drain.md)
- [A dead node stayed listed as draining](dead-node-stayed-listed-as-draining.md)
- [A drain and a partition repeated a task early](drain-and-partition-repeated-a-task-early.md)
- [A drain cut a generator short](drain-cut-a-generator-short.md)
- [A drain dropped tasks whose node was only restarting](drain-dropped-tasks-of-a-restarting-node.md)
- [A drain ended workers that others needed](drain-ends-needed-workers.md)
- [A drain failed while a long copy was moving](drain-failed-during-a-long-copy.md)
- [A drain hung on the copies of a job that had ended](drain-hung-on-an-ended-jobs-copy.md)
- [A drain killed a paused worker that owned a saved `put`](drain-kills-a-paused-worker-that-owns-a-put.md)
- [`treadle drain` returned while the node still held its folder](drain-returns-before-the-folder-is-free.md)
- [A drain waited for ever for a generator whose reader it had ended](drain-waited-for-a-generator-without-a-reader.md)
- [A drain waited for a rerun that a worker owned](drain-waited-for-a-workers-rerun.md)
- [A drain waited for tasks that only its own node could run](drain-waited-for-tasks-that-only-its-node-could-run.md)
- [A drain waited for actors that nobody could reach](drain-waited-for-unreachable-actors.md)
- [A drain waits for a call to an actor of a silent driver](drain-waits-for-a-call-of-a-silent-job.md)
- [A drain waited for ever for a frozen worker that owned nothing](drain-waits-for-a-frozen-idle-worker.md)
- [A drain waits for a silent driver](drain-waits-for-a-silent-driver.md)
- [A drain waits for a task whose input's owner has vanished](drain-waits-for-a-task-whose-input-has-vanished.md)
- [A drain waited for actors that only hold each other](drain-waits-for-actors-that-hold-each-other.md)
- [Tasks and the drain hung while the standard output of a node in the foreground was stalled](foreground-node-stalls-with-its-output.md)
- [An interrupted drain reported success](interrupted-drain-reported-success.md)
- [One SIGTERM ended a node without a drain](one-sigterm-counted-twice.md)
- [A short deadline is missed for a command that ignores SIGTERM](short-deadline-is-missed-for-a-stubborn-command.md)
- [A call that a drain gave to the driver held up the driver's own](transferred-call-held-up-the-drivers-calls.md)
- [`drain` and `up` reported success too early if nobody read their output](unread-drain-reported-success.md)

### The scaler and deployment files

- [A replaced pod never became ready](replaced-pod-never-became-ready.md)
- [The scaler believed a back end that listed none of its machines](scaler-believed-a-back-end-that-listed-nothing.md)
- [The scaler hung, in silence, for as long as its listing did](scaler-hung-behind-its-listing.md)
- [The scaler removed a node that a waiting task was tied to](scaler-removed-the-node-of-a-waiting-task.md)
- [The scaler removed the last node of the second zone](scaler-removed-the-second-zone.md)
- [The Slurm script hid the command `node`](slurm-script-hid-the-node-command.md)
- [The Slurm script started no node in a team's folder](slurm-script-refused-in-a-team-folder.md)
- [The deployment files killed long drains, and systemd could be told too early that a node was ready](supervisors-killed-long-drains.md)
- [The unit needed systemd 251](unit-needed-a-new-systemd.md)
- [The systemd unit refused a `--history-dir`](unit-refused-a-history-dir.md)

### Commands, logs and monitoring

- [One paused local node misled init, and made commands hang](a-paused-local-node-blocks-init-and-commands.md)
- [Through a tunnel, commands denied that a job existed](commands-denied-a-job-through-a-tunnel.md)
- [`down` discarded a living job's objects in silence](down-discarded-objects-in-silence.md)
- [Down could signal a process that had the pid of another machine's node](down-signals-another-machines-pid.md)
- [A start that failed deleted the logs of killed nodes](failed-start-deleted-a-crash-log.md)
- [A failed task was never printed](failed-task-was-never-printed.md)
- [A follower lost its cluster in a rolling restart](follower-lost-a-restarted-cluster.md)
- [A follower moved to another cluster](follower-moved-to-another-cluster.md)
- [A follower of logs dropped lines in silence, or never returned](logs-follow-drops-lines-or-never-returns.md)
- [A node deleted the user's `output.log`](node-deleted-a-users-output-log.md)
- [A node that was killed during its drain raised no alert](node-killed-in-its-drain-raised-no-alert.md)
- [A node that left without a drain raised no alert](node-that-left-undrained-raised-no-alert.md)
- [The profile denied a hot key beside a shared input](profile-denied-a-hot-key-beside-a-shared-input.md)
- [`progress` counted refs that were only held up as done](progress-counted-held-up-refs-as-done.md)
- [`treadle prometheus` named only two of four nodes](prometheus-asked-two-of-four-nodes.md)
- [`timeline` left out nodes without saying so](timeline-left-out-nodes.md)
- [`timeline` showed only one of a killed actor's concurrent calls](timeline-omits-a-killed-actors-calls.md)
- [`timeline` left out the tasks that timed out or whose worker died](timeline-omits-crashes-and-timeouts.md)
- [A node that had not joined yet served commands and drivers as a cluster of one](unjoined-node-served-as-a-cluster-of-one.md)
- [`why` misses a deadlock beside a slow task](why-misses-a-deadlock.md)
- [`why` reported a deadlock that would have ended by itself](why-reported-a-false-deadlock.md)

### Security

- [A stranger who owned the parent of a node's folder read its spilled objects](a-stranger-replaces-the-nodes-folder.md)
- [Workers imported from a stranger's folder that had the driver's path](a-strangers-folder-at-the-drivers-path.md)
- [A stranger's uv.toml chose a job's packages](a-strangers-uv-settings.md)
- [A task ran another Python in a checkout that everyone can write to](another-python-in-an-open-checkout.md)
- [A plain dashboard link showed what a crashed worker had printed](dashboard-shows-a-crashed-workers-output.md)
- [Idle connections of another local user killed starting workers](flood-evicts-workers-handshakes.md)
- [Ray's libraries published names without being asked](libraries-published-names-without-being-asked.md)
- [Other users saw the token in a git requirement](other-users-saw-a-git-token.md)
- [Other users saw a git token in a downloaded package's dependencies](other-users-saw-a-login-in-a-downloaded-package.md)
- [Other users saw the values of a job's install options](other-users-saw-the-values-of-install-options.md)
- [Other users saw function names and a build's settings](other-users-see-titles-and-settings.md)
- [`/ready` gave anyone another node's address](ready-named-other-nodes.md)
- [One replayed heartbeat cut off a healthy node](replayed-stall-notice.md)
- [Other users saw a job's secrets in command lines](secrets-in-command-lines.md)
- [Whoever could write to Slurm's submit folder could choose the key](slurm-key-could-be-swapped.md)
- [A stranger stalled a busy node through `/metrics`](stranger-stalled-a-node-through-metrics.md)

## Jobs

### Code, packages and folders

- [`yaml.safe_dump` refuses the context's `runtime_env`](contexts-runtime-env-is-not-plain-yaml.md)
- [Passing on the context's `runtime_env` sent other files](contexts-runtime-env-sent-other-files.md)
- [A job's editable package lost to the node's](editable-package-lost-to-the-nodes.md)
- [After `from os import environ`, a task saw its driver's variables](environ-was-the-drivers.md)
- [An environment was used again although something that it was built from had changed](environment-key-missed-inputs.md)
- [A job got an environment that was built from other files](environments-reused-by-name.md)
- [A function with a `working_dir` could not be called after a restart](function-was-dead-after-a-restart.md)
- [A `.gitignore` that listed what to keep lost every subfolder](gitignore-allow-list-lost-subfolders.md)
- [Each node's workers had a hash seed of their own](hash-seed-differed-between-nodes.md)
- [A rerun that lacked memory, a worker or its packages lost its result for good](hindered-rerun-lost-its-result.md)
- [An idle worker kept an edited package's old code](idle-worker-keeps-an-edited-package.md)
- [A job read files that another job had changed](job-read-another-jobs-files.md)
- [A script in a linked subfolder of its `working_dir` ran other code than was sent](linked-subfolder-ran-other-code.md)
- [With a linked `working_dir`, tasks ran other code than was sent](linked-working-dir-ran-other-code.md)
- [A job could not go on once its `working_dir` was lost](lost-working-dir-ended-its-job.md)
- [Output went to the parent of a link](output-went-to-the-parent-of-a-link.md)
- [A node that was paused during a build held up its machine](paused-builder-held-up-its-machine.md)
- [A pinned package was ignored when the job had a working_dir](pinned-package-already-imported.md)
- [No package could be installed on conda's Python](pip-failed-on-condas-python.md)
- [New jobs got the old version of an upgraded package](preloaded-package-stays-old.md)
- [Files that .rayignore named were shipped](rayignore-is-ignored.md)
- [A relative path meant another file in a task](relative-path-meant-another-file-in-a-task.md)
- [Another process's `runtime_env`, or a link to a subfolder, ran other code than was sent](runtime-env-of-another-process-ran-other-code.md)
- [A task ran the working_dir of an earlier call](task-gets-another-folders-code.md)
- [A task that was submitted during `init` ran without the job's code](task-submitted-during-init.md)
- [A task's variable lost the part that named an earlier one](task-variable-lost-its-earlier-part.md)
- [Each `working_dir` of a task was kept until the job ended](task-working-dirs-were-kept.md)
- [A worker imported another module than its driver](worker-searches-in-another-order.md)
- [Workers imported from the folder in which their node was started](workers-import-from-the-nodes-folder.md)
- [A `working_dir` lacked files that git keeps](working-dir-lacked-files-that-git-keeps.md)

### Submitted and stopped jobs

- [A submitted job's processes ran on after it had ended](a-submitted-jobs-processes-outlive-it.md)
- [A job's background pipeline committed a part of its data](background-pipeline-committed-a-part.md)
- [Files on a crashed node do not fail their job](files-on-a-crashed-node-do-not-fail-their-job.md)
- [A here-document keeps a submitted job running for ten minutes](here-document-keeps-its-job.md)
- [A job with retries was never started again after a drain that outlasted it](long-drain-retired-the-standbys.md)
- [A stop at a job's end hid its lost files](stop-at-a-jobs-end-hid-its-lost-files.md)
- [Stop by name ended the healthy job when its namesake was stuck](stop-by-name-hits-the-healthy-namesake.md)
- [A stopped job can run if the cluster is killed just after the stop](stop-returns-before-every-node-has-saved-it.md)
- [A stopped driver's `get` ignores its timeout while its command's node is paused](stopped-driver-ignores-its-timeout.md)
- [A job that had been stopped ran again after the whole cluster had restarted](stopped-job-revives-after-a-restart.md)
- [A stopped job runs after a restart until the history answers](stopped-job-runs-until-the-history-answers.md)
- [A job that had been stopped went on, and succeeded](stopped-job-went-on-and-succeeded.md)
- [Submit changed output that was not UTF-8](submit-changes-output-that-is-not-utf8.md)
- [Submit exited with the wrong status when it could not print](submit-exits-with-the-wrong-status.md)
- [A job that was submitted from a folder which its node lacked lost its files](submit-from-a-missing-folder-dropped-its-files.md)
- [`submit` left out part of a job's output, and exited with 0](submit-left-out-output-and-succeeded.md)
- [A submitted command ran in a scratch folder without saying so](submit-lost-a-folder-whose-name-was-not-text.md)
- [Through a tunnel, `submit` never got back to its node](submit-never-dialled-its-tunnel-again.md)
- [A submitted job succeeded, but its compressed output was missing or cut short](submitted-job-kills-its-filters.md)
- [A submitted job succeeded, and the file that it had written was deleted](submitted-job-lost-its-output-file.md)
- [A submitted job succeeded although it had ended a filter](submitted-job-still-ends-some-filters.md)
- [A submitted job succeeded although it had ended a process in the middle of its output](submitted-job-succeeded-with-work-undone.md)
- [A submitted job's tasks read another folder than its driver](submitted-tasks-read-another-folder.md)

### The job history

- [A driver that ended with `os._exit` was listed as failed](a-driver-in-a-forked-child-listed-as-failed.md)
- [Jobs that ended during a short fault were listed wrongly](a-drivers-last-report-was-not-confirmed.md)
- [Damage to the history's file aborted its node](damaged-history-file-killed-its-node.md)
- [A job that had succeeded came back as running](ended-job-came-back-as-running.md)
- [A finished job was listed as lost](finished-job-was-listed-as-lost.md)
- [A restarted node said that no job had run before it had read its disk](history-empty-before-the-disk-is-read.md)
- [A restart with fewer nodes hid part of the job history](history-hidden-after-a-restart-with-fewer-nodes.md)
- [The history lacked what tasks printed with log_to_driver=False](history-lacks-output-without-log-to-driver.md)
- [Drains and rolling restarts lost the job history](history-lost-in-drains-and-restarts.md)
- [The job history was ordered by the time of day](job-history-is-ordered-by-the-time-of-day.md)
- [A job stays lost when its container ends in a partition](job-stays-lost-when-its-container-ends.md)
- [A node that a driver had left logged its job as lost](old-node-logged-a-moved-job-as-lost.md)
- [A node that was paused logs a job that succeeded as failed](paused-node-logs-a-crash.md)
- [Copying a backup over a running node's history lost all of it](restore-under-running-nodes-lost-the-history.md)
- [A program that failed was listed as succeeded if an exit handler called shutdown](shutdown-in-an-exit-handler-hid-a-failure.md)
- [A silent job that had lost its node was not listed, and was never recorded as stopped](silent-job-without-a-node-was-not-listed.md)
- [A history folder that the node would not use was accepted](unusable-history-folder-accepted.md)

### Resumed runs

- [Drains dropped the ledger of a run that had no driver](drains-dropped-a-runs-ledger.md)
- [A job's id could not name its run](id-of-a-job-could-not-name-its-run.md)
- [A resumed run adopted a retry that had skipped its write](resume-adopted-a-retry-that-skipped-its-write.md)
- [A resumed run ignored the folder in which it began](resume-ignored-the-jobs-folder.md)
- [A resumed run kept the reader of a file that it had written again](resume-kept-a-reader-of-a-rewritten-file.md)
- [A resumed run missed an edit by hand in `site-packages`](resume-missed-a-hand-edit.md)
- [A resumed run missed a listing, a size, an old time and a worker's memory](resume-missed-a-listing.md)
- [A resumed run missed a change to a module that only workers find](resume-missed-a-module-that-only-workers-find.md)
- [A resumed run missed a package that was installed again](resume-missed-a-reinstalled-package.md)
- [A resumed stage could leave the grid](resumed-stage-left-the-grid.md)
- [A start after `ResumeError` adopted results](start-after-a-resume-error-adopted-results.md)
- [A task that wrote output barred all later stages from adoption](writer-barred-later-stages-from-adoption.md)

### Shared names, publishing and detached actors

- [A job that only named a namespace waited for the registry](a-named-namespace-made-a-job-wait-for-the-registry.md)
- [Calls to a detached actor were lost in silence when their script ended](calls-to-a-detached-actor-were-lost-at-exit.md)
- [A detached actor in an ordinary group was told that the group had been removed](detached-actor-in-an-ordinary-group.md)
- [Names were recovered beside a working registry](names-recovered-beside-a-working-registry.md)
- [Publishing copied any amount into each process's memory](publishing-copied-without-a-limit.md)
- [Recovering the names deleted whole published results](recovering-names-deleted-published-results.md)
- [A ref that an ended detached actor had made was called lost only "for now"](ref-of-an-ended-detached-actor-was-lost-only-for-now.md)
- [The registry handed over to a voter that had just died](registry-handed-over-to-a-dead-voter.md)
- [The registry's voters all stood for election at once](registry-voters-split-every-vote.md)
- [The unfinished versions of one name went one at a time](unfinished-versions-went-one-at-a-time.md)

## Libraries

### Queue

- [A task's concurrent reads of a queue were served out of order](concurrent-queue-reads-were-out-of-order.md)
- [A reader whose first try never reached the queue won with nothing](cut-off-queue-reader-won-with-nothing.md)
- [An ended actor's process waited for ever for a `Queue`](ended-actor-waited-for-its-queue.md)
- [A task that read a queue for ever filled the store and the disk](endless-queue-reader-filled-the-store.md)
- [A task that was only waiting for a queue cannot be retried](idle-queue-reader-was-not-retried.md)
- [An actor that a failed attempt had passed on was refused a queue's items](kept-actor-was-refused-a-queue.md)
- [The child of an attempt that had raised took its retry's items](leftover-child-took-its-retrys-items.md)
- [The child of an attempt that had lost took a queue's items after its task had finished](losers-child-took-a-finished-tasks-queue.md)
- [A reader that was killed for lack of memory went on without its items](memory-kill-lost-a-queues-items.md)
- [A reader that was killed for lack of memory consumed its items](memory-killed-reader-consumed-its-items.md)
- [The rerun of a gone worker's task held a queue's items for ever](orphaned-rerun-held-a-queues-items.md)
- [Patience outlasted the timeouts of queues and pools of actors](patience-outlasted-a-queues-timeout.md)
- [A short pause failed a reader that had asked for a queue's size](pause-failed-a-reader-that-asked-the-size.md)
- [A repeated put adds its item twice after a put that was prepared earlier](put-repeated-after-a-prepared-put.md)
- [A `Queue.put` was refused because of another coroutine's item](put-was-refused-for-another-coroutines-item.md)
- [A `Queue.put` was taken for the repeat of another](put-was-taken-for-a-repeat.md)
- [`Queue` gave items to an attempt whose result was thrown away](queue-gave-items-to-a-losing-attempt.md)
- [`Queue` gave items to readers that had gone](queue-gave-items-to-absent-readers.md)
- [`Queue` gives items to the child of an attempt that loses](queue-gives-items-to-a-losing-attempts-child.md)
- [A task that had read a `Queue` could not be retried](queue-reader-could-not-be-retried.md)
- [A task that ended while its thread waited for a queue won with nothing](queue-reader-ended-while-its-thread-waited.md)
- [A `Queue` remembers every task that has read it](queue-remembers-every-reader.md)
- [A `Queue` repeated its calls to a silent actor](queue-repeated-calls-to-a-silent-actor.md)
- [Two attempts shared a queue through calls that had no ancestry](queue-was-split-by-calls-from-outside.md)
- [An attempt that a queue had refused returned nothing, and won](refused-queue-reader-won.md)
- [A repeated `Queue.put` added an item twice if it could not be compared](repeated-put-added-an-opaque-item-twice.md)
- [A repeated `Queue.put` added its item twice](repeated-put-added-its-item-twice.md)
- [The repetition of an item took the queue of its running generator](repetition-took-its-generators-queue.md)
- [A rerun was refused a queue that was made for it](rerun-was-refused-a-new-queue.md)
- [`asyncio.wait_for` did not bound a wait for a queue](wait-for-a-queue-never-timed-out.md)

### Pool, Executor and joblib

- [A finalizer deadlocked an executor](a-finalizer-deadlocked-an-executor.md)
- [A pool's function could not write to its copy of a read-only memmap](copy-of-a-read-only-memmap-was-protected.md)
- [An `Executor`'s calls were dropped when the program ended](executor-dropped-work-at-exit.md)
- [An `Executor`'s future said to ask again, but gave no ref](executor-future-gave-no-ref-to-ask-again.md)
- [A new `Executor` worked in the folder in which its job had begun](executor-kept-the-first-folder.md)
- [`Executor.shutdown` returned before the callbacks had run](executor-shutdown-skipped-callbacks.md)
- [An executor's call and its arguments had different copies of what they shared](executor-split-a-calls-globals.md)
- [`imap` pickled an item after it had changed](imap-pickled-an-item-late.md)
- [joblib dropped writes to a memmap](joblib-dropped-writes-to-a-memmap.md)
- [joblib dropped writes to a plain view of a memmap](joblib-dropped-writes-to-a-view-of-a-memmap.md)
- [The backend for joblib ignored an initializer](joblib-ignored-an-initializer.md)
- [joblib inside tasks never ended](joblib-inside-tasks-deadlocked.md)
- [joblib kept every large input alive](joblib-kept-large-inputs.md)
- [joblib gave a call the results of an earlier call that had failed](joblib-ran-a-batch-of-a-failed-call.md)
- [joblib gave a new call an old copy of a large array](joblib-sent-a-stale-array.md)
- [A pause failed a pool's `map` for good](pause-failed-a-pools-map-for-good.md)
- [`Pool` silently differed from the standard pool](pool-differed-from-the-standard-one.md)
- [A pool's exit handler ran before a child had ended](pool-handler-ran-before-a-child-had-ended.md)
- [A pool's exit handler ran on another thread](pool-handler-ran-on-another-thread.md)
- [`Pool.join` hung if a process had a late exit handler and a busy executor](pool-join-hung-beside-a-busy-executor.md)
- [`Pool.join` hung if a process had an executor of its own](pool-join-hung-on-an-inner-executor.md)
- [`Pool.join` returned before the processes had ended](pool-join-returned-before-its-processes-ended.md)
- [A new `Pool` worked in the folder in which its job had begun](pool-kept-the-first-folder.md)
- [A pool's lambda kept the global of a loop's first turn](pool-kept-the-previous-turns-global.md)
- [A pool's lambda missed the driver's later changes](pool-lambda-had-stale-values.md)
- [A pool missed a module's own change, and a view missed its base's](pool-missed-a-modules-own-change.md)
- [A pool's function missed what its initializer had filled](pool-missed-its-initializer-through-an-alias.md)
- [A pool's functions missed what they find without naming it](pool-missed-what-no-function-names.md)
- [A pool overwrote a global that its initializer had set](pool-overwrote-what-its-initializer-set.md)
- [A finalizer that used a `Pool` made it send one chunk twice, and drop another](pool-reentered-by-a-finalizer.md)
- [A `Pool` failed on a dict whose keys are its attributes](pool-refused-a-dict-of-attributes.md)
- [A `Pool` resets a function's mutable default argument for each chunk](pool-resets-a-default-argument.md)
- [`Pool.terminate` ended nothing after `close`](pool-terminate-after-close-ended-nothing.md)
- [A pool sent work to a process that had died while it was idle](pool-used-a-process-that-had-died-idle.md)
- [The retry loop never ended on a pool's result](retry-loop-never-ended-on-a-pools-result.md)

### Dask and xarray

- [A bag made a group of each row whose key was NaN](a-bags-nan-keys-were-split.md)
- [A bag's groups split although all workers had one hash seed](bag-groups-split-by-addresses.md)
- [A Dask graph's chunks pile up while a few readers are slow](dask-chunks-pile-up-before-their-readers.md)
- [Dask's `retries` were ignored](dask-ignored-retries.md)
- [Dask's `isin` failed with a list of delayed values](dask-list-of-delayed-values-failed.md)
- [Dask's `isin` and `map` missed keys that match by identity](dask-lookups-missed-keys-that-match-by-identity.md)
- [Dask's options and annotations were ignored](dask-options-were-ignored.md)
- [Dask's `isin` and `replace` refused a NaN for a column of floats](dask-refused-nan-for-a-column-of-floats.md)
- [A Dask shuffle into fewer partitions cast unlike partitions differently](dask-shuffle-cast-unlike-partitions-differently.md)
- [Dask's shuffle made up rows and categories](dask-shuffle-made-up-rows.md)
- [A Dask shuffle mixed the levels of an index](dask-shuffle-mixed-index-levels.md)
- [A Dask shuffle stored unknown categories with each piece](dask-shuffle-stored-categories-with-each-piece.md)
- [A Dask shuffle sent types through Arrow that do not survive it](dask-shuffle-trusted-arrow.md)
- [Dask split the rows whose keys were functions or plain instances](dask-splits-rows-by-functions.md)
- [Staging Dask's files changed where they went](dask-staging-changed-the-output.md)
- [`dask.array.store` lost cells, or stored nothing](dask-store-lost-cells.md)
- [Dask's `store` returned copies of its target that were half filled](dask-store-returns-a-half-filled-target.md)
- [Dask's tasks missed the driver's settings](dask-tasks-missed-the-drivers-settings.md)
- [Dask took a generator's one item for its partition](dask-took-a-generators-item-for-its-partition.md)
- [The driver's warning filters broke scikit-learn in Dask's tasks](dask-warning-filters-broke-scikit-learn.md)
- [A paused attempt damaged Dask's output](dask-writers-damaged-by-a-late-attempt.md)
- [Dask's writers reported success for output that nobody could read](dask-wrote-to-a-copy.md)
- [A pool's or Dask's function wrote to a copy of a memmap](pools-and-dask-dropped-writes-to-a-memmap.md)
- [A Dask shuffle rounded the integers of a `MultiIndex`](shuffle-rounded-an-index.md)
- [A write waited for a CPU on every machine](write-waited-for-a-cpu-on-every-machine.md)
- [xarray could not save through Dask](xarray-could-not-save.md)

### Ray's libraries, Modin and Daft

- [A retry in Ray Data's hash shuffle doubled rows](a-retried-hash-shuffle-doubled-rows.md)
- [Daft could not convert to or from Dask's frames](daft-could-not-convert-dasks-frames.md)
- [Daft counted rows several times, or hung, after a pause](daft-counted-rows-twice-after-a-pause.md)
- [A Daft job died with whichever node had its scheduler](daft-died-with-an-arbitrary-node.md)
- [Modin and Daft wrote rows twice](modin-and-daft-wrote-rows-twice.md)
- [Modin's frames were not computed again on another machine](modin-frames-were-not-recomputed.md)
- [Modin's `to_parquet` left old rows in its folder](modin-left-old-rows-in-a-folder.md)
- [Without Ray's wheel, Modin's workers lost their preloaded zygote](modin-without-ray-lost-its-preloading.md)
- [Modin's append replaced its files](modins-append-replaced-its-files.md)
- [Ray Data doubled rows on S3](ray-data-doubled-rows-on-s3.md)
- [Ray Data failed when a node was lost while it listed Parquet files](ray-data-failed-when-a-footer-reader-was-lost.md)
- [Ray Data read the files that a killed write had staged](ray-data-read-staged-files.md)
- [Three of Ray Data's own operators could not be retried](ray-datas-own-operators-diverged.md)
- [A search with a ref among its parameters could not be restored](search-with-a-ref-was-not-restored.md)
