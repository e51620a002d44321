# Log: the black-box check, with fewer excuses and a wider load

At a92818d `make check-promises` found nothing, while 54 of [the 102 promises](promises.md) were broken. It excused some
of those bugs, and never made the requests or dealt the faults behind the others. This log records what was changed, and
that the changed check fails at a92818d. The changes were made independently of the fixes.
[check/PROMISES.md](../../check/PROMISES.md) has the rules as they are now.

## What changed in the rules

| Before | Now |
|---|---|
| A drain counted as the death of every worker on its node, and excused any error that such a worker saw. | A drain excuses no loss. |
| An actor whose last handle was dropped counted as dead. | Its orderly exit excuses no loss. |
| An heir was not promised a task's lineage. | A deterministic task must be computed again while its owner or an heir lives. |
| A first read across a partial partition had 18 s. | Every such read has 10 s. |
| A put was taken to be on the node that its driver used during the next second. That blamed the wrong node in seed 9003. | It may be on any node that the driver used until the put was known to be saved. |
| | New rules judge whole streams, files, the job history, and answers that are not objects. |

Three allowances are new, and each comes with new load. A nondeterministic generator may end with a typed error if its
run dies, or is given up on, after its first item, since no other run could continue it. A slow link adds its own length
to the waits of its driver's job, though not to the news of a loss. And once a drain or an orderly exit has ended an
owner, the driver counts as its heir, so the driver's silence allows the usual error that is not final.

One excuse remains that the promises do not spell out. An actor that was replaced because its node was given up on counts
as having died, so what it owned and had not returned may be lost.

## Runs at a92818d

Each run had five machines, one of them with three nodes, and was made once with `python -m check run --seed SEED --only
FAULTS`. Other work kept the load between 10 and 130 on 32 cores. The load of the check grew between runs, as noted.

| Seed | Seconds | Faults | Violations | Note |
|---|---|---|---|---|
| 11 | 90 | `drain-owner kill-node freeze-node` | 114 | |
| 12 | 150 | `restart-beside-degraded restart-beside-bad-disk slow-driver` | 77 | |
| 13 | 200 | `drain-owner drain kill-worker power-large freeze-workers freeze-all partial-partition` | 255 | The large machine had six nodes. |
| 14 | 170 | `restart-beside-degraded` | 571 | From here on, the Polars table is a series. |
| 15 | 150 | `slow-driver drain-owner` | 135 | From here on, an actor keeps the refs that are passed on. |
| 16 | 110 | `slow-driver` | 45 | From here on, the remote driver keeps reading 12 MB. |
| 17 | 200 | `rolling-restart drain partial-partition freeze-node targeted-partition` | 492 | Every read across a partition took under 10 s. |
| 18 | 45 | `hasty-restart` | 148 | |

One bug gives many violations, since each read of each object counts. They were grouped by rule, workload and error, and
one of each group was compared with the known bugs.

| What the check saw | Rule | Seeds | The known bug |
|---|---|---|---|
| Saved puts and results were lost for good in a restart that waited for `status`, beside a machine that lost large packets. | `no_needless_error`, `nothing_stays_lost` | 14 | `restart_listed_alive_before_repair_is_done`, `status_lists_catching_up_node_as_alive` |
| A drain lost the puts of an actor, and the pending result that an actor had returned. | The same | 13, 15, 17 | `drain_that_ends_an_actor_loses_its_puts`, `drain_loses_the_future_that_a_task_returned` |
| The puts that a task had passed on were lost, though no fault had hit its worker or its node. | The same | 16 | `unrelated_timeout_loses_objects` |
| The refs in an exception were lost, likewise. | The same | All | `unrelated_timeout_loses_objects`, since that fix alone ended it |
| An heir did not compute a result again. | The same | 11 to 14, 17, 18 | `returned_task_result_is_not_recomputed` |
| A generator's item, or the result of a task with a large argument, was not computed again. | The same | 11 to 14, 17, 18 | `generator_item_not_computed_again`, `task_with_large_argument_not_computed_again` |
| A stream went on with the items of another run, after a kill or a pause of under 10 s. | `streams_are_one_run` | 12 to 14, 17, 18 | `generator_retry_mixes_two_runs` |
| A file was cut short by a second run of its task, after a pause. | `files_stay_whole` | 13, 17 | The cause of `to_csv_loses_rows_after_a_short_pause` |
| A pandas categorical, or a Polars series of lists, came back changed. | `exact_bytes` | All | `categorical_codes_change_width`, `polars_list_of_categories_loses_rows` |
| A rolling restart lost 45 of 1,000 jobs from the job history. | `jobs_stay_listed` | 18 | `a_rolling_restart_loses_the_job_history` |
| A driver on a slow link heard of an actor's death after 43 s. | `thirty_seconds` | 16 | `large_get_delays_news_of_a_loss` |

## Runs with the first fixes

At 2c4ab14, streams, superseded attempts, timeouts and the job history had been fixed. Seeds 22 and 23 ran for 230 s with
every kind of fault in their schedules. Nothing that those bugs had caused came back. The violations that were left came
from tables, from results that were not computed again, and from the restart beside a degraded machine, none of which had
been fixed yet.

At c4a21f2, tables and drains had been fixed too. Seed 31 ran drains and both restarts beside an impaired machine for
150 s, and seed 32 ran drains, kills and hasty restarts for 130 s. No table changed, and no object was lost with its owner
in a drain. Results were still not computed again, and those restarts still lost saved data, this time beside a bad disk too.

## What these runs did not show

- `answers_match` found nothing, so only a hand-written history shows that it can fail. Nor did the limit of 10 s on a
  relayed read.
- A worker is seldom idle for a minute under this load, so the loss of refs with an idle worker was not seen.
- A history does not say when a read found a bad disk, so no rule demands that the copies on one are replaced in 30 s.
- `power-large` lost nothing that had two copies. The bugs in choosing a second machine need two machines, a full one, or
  node sets.
- The run of the check in `make test` is `--basic`. It has the stricter rules, and the load and faults that it had before.
