# Log: the last checks

The last change to the product is 83023e25. It changes only the runner of submitted jobs, and one docstring has changed too since 0aa0c17e.

## From dbb4a843 to a77b0820

A tester who wrote none of the fixes made each run once, with new seeds and unchanged checkers, at a load of 60 to 110 on 32 cores. The audit
measured no starvation. **They were not clean:** 8 flags. One was a new bug (R), two are a known issue (S), and five are the audit's own (P).
None was wrong bytes or a final loss of saved data. **The eight commits from 589c53b7 to 43f4ea58, and any later ones, are not covered.**

| Checker | Commit | Seed | Seconds | Faults | Requests | Flags |
|---|---|---|---|---|---|---|
| The check | dbb4a843 | 4100, 4101 | 540 | 58 | 390,194 | R once in 4100 |
| The check | dbb4a843 | 4102 | 480 | 32 | 210,618 | S twice |
| The check | 4f8b5c53 | 4103 | 420 | 21 | 178,330 | None |
| The check | a77b0820 | 4104, 4105 | 400 | 46 | 312,249 | None |
| The audit, overlap 0.6 | dbb4a843 | 4150 | 540 | 20 | 154,701 | P twice |
| The audit, overlap 0.8 | dbb4a843 | 4151 | 480 | 18 | 133,932 | None |
| The audit, overlap 0.6 | 4f8b5c53 | 4152 | 420 | 15 | 123,902 | None |
| The audit, overlap 0.6 | a77b0820 | 4153 | 400 | 20 | 129,649 | P three times |
| Own: random refs | dbb4a843; 71fac285 | 1 to 5; 6 | 30 to 240 | 142 | 200,081 | None |
| Own: floods of effects | dbb4a843; a77b0820 | 1 to 3; 4 | 45 to 60 | 46 | 1,617,568 that succeeded | None |

The first row was `make check-promises`; the others ran its command directly. "Random refs" has a driver, actors and tasks
make, nest, pass and drop refs through kills, drains, cuts, pauses and power cuts, the driver's node included, and allows no final error. "Floods"
checks at-most-once, order and that success implies the effect, with cancellations and timeouts. Neither is in the repository.

| | Promise | What happened |
|---|---|---|
| R | D24 | A creator was cut off for 14.05 s, and restarted a healthy actor 0.7 s after the heal. **A bug**: isolation was sampled only once a node had been given up on. It repeated in 1 of 33 plain cuts, and 2 of 2 when one machine's links came back 1.5 s late. Fixed; the script passes at 71fac285. |
| S | D38, D39 | Two drains had not ended after 60 s. A driver had been killed 37 s before the first, while attached to another machine's node, so its job was only silent. One drain named 3 workers "with futures that other processes still need". This fits the known `drain_waits_for_a_call_of_a_silent_job`. **That those workers were that job's is an inference**, and the second drain named no obstacle. |
| P | None | The audit does not know `GeneratorDivergedError`: 3 such errors and 2 short streams, each during a kill or a silence of over 15 s. The digests show that all five generators were nondeterministic. It never read the short streams' last refs, so **that they held this error is an inference.** One error came in a ring plus a bridge, which together isolate two nodes. |

### Directed cases

| Promise | Find | Later |
|---|---|---|
| B15 | A rerun whose `get(timeout=)` or subtask's timeout ran out, while its input was recomputed, was a final loss. | Passes at 71fac285 |
| B15 | A dropped input whose task was tied to a node was freed, so that node's restart lost the dependent for good. | Passes at a77b0820 |
| D24 | On two machines, a creator cut off from the driver reset the healthy actor beside the driver. | Passes at 71fac285 |

The fix for D24 did not delay restarts after a power cut of the driver's node: 15.0 s and no error, on two and on three machines.
At dbb4a843: all 164 of the review's reproducers passed, and all 43 known issues failed as expected. Also held: 58 kinds of result were recomputed (a
`TfidfVectorizer`, which as far as I know stores an `id()`, was not); a chain of 5,000 reruns; 70,000 items, returns and arguments; ten ways for a generator to end;
cancellation during imports; 13 other silences of a creator.

### Rows

- By the audit's rules: B2-B6, B8, B10, B12-B17, B19, D1, D3, D5-D7, D9, D11-D14, D16, D17, D19, D22-D25, D27, D37, D39, D40, D42, D71, D75.
- By their original reproducers at dbb4a843, and as far as the check's rules go: B20, B23, D8, D15, D21, D26, D29, D30, D32, D35, D38, D41, D45, D46, D48, D49, D51,
  D54-D60, D62, D66, D67, D69, D70, D72, D73.
- Only as the runs exercise them: B1, B7, B18, D2, D4, D10, D28, D31, D33, D34, D61, D63, D68.
- Once each at a77b0820, with earlier scripts and bench/storms:

| Row | Result |
|---|---|
| B9, B21 | Held: 1,000,000 waits, worst p99 10 ms; one give-up, which fits the waiter frozen for 15 s. **A first run ended with a non-final error** from that waiter, read at once after its thaw. That is allowed for 5 s, and the script does not retry. |
| B11, D15 | Held: refused after 10.0 s. |
| B22 | Held: 50,000 tasks on 4 KiB; 200,000 waiters answered in 6.4 s. `node_death.py` missed one limit of its own, with 305 ms against 250. |
| B24 | Held: the full shuffle in both forms on 6 nodes, also through a kill and a pause. Other jobs were not measured. |
| B26, D43, D44, D52, D53, D64 | Held. D64's rate of 50 a second was not measured. |
| D18 | Held with no error, but the job went on after 17 and 18 s, not 15, at a load of 73. |
| D20 | Held: degraded after 1.6 s. |

- **Not checked:** B25, D36, D47, D50, D65, D74, D76. No run had more than one real machine, or a fault of over two minutes.

## At 0aa0c17e

A tester who wrote none of the code made each run once, with new seeds and unchanged checkers. The first seven ran at once, at a load of about 100 to 230
on 32 cores, and the audit measured no starvation. The 72 nodes ran afterwards, beside only a few small scripts. **They were not clean:** 50 flags, from
six events. Each was traced to an error that the promises allow and that its checker does not know. None was wrong bytes, a final loss or a hang, and no new
bug in Treadle was found. **83023e25, which changes submitted jobs, and any later commits are not covered.**

| Checker | Seed | Seconds | Faults | Requests | Flags |
|---|---|---|---|---|---|
| `make check-promises CLUSTERS=4` | 4200 to 4203 | 540 | 106 | 727,552 | W 45 times in 4201, all for one actor |
| `make check-promises NODES=72` | 4272 | 540 | 37 | 261,660 | T once |
| The audit, overlap 0.4 | 4250 | 540 | 17 | 148,144 | P twice |
| The audit, overlap 0.6 | 4251 | 540 | 20 | 145,516 | P once |
| The audit, overlap 0.8 | 4252 | 540 | 24 | 146,157 | P once |

| | Rule | What happened | Verdict |
|---|---|---|---|
| W | `no_needless_error` | An actor's worker was frozen for 38 s, 0.25 s after the actor was created and before its constructor began. From 15 s on its calls gave an error that is not final. The constructor ran in that worker 0.1 s after the thaw, and all 24 calls were answered. A directed case does the same, here and at dbb4a843, and a pause of 9 s gives no error. | **A gap in the check.** `_may_hold_up_start` in `check/actors.py` allows this for a frozen node, but not for a frozen worker. |
| T | `no_needless_error` | A machine lost TCP for 38 s while UDP passed. An actor that was created 4.05 s into that was sent there, and its call gave an error that is not final at 14.3 s. It started there after the heal, and answered. On three idle nodes, here and at dbb4a843, actors go to such a node for 1.2 s after the first is sent, even 4.2 s into the loss, and get that error at 14.7 s. After a plain cut, none went there later than 1.8 s. | **A gap in the check.** `_may_be_given_up` assumes that a node gets no work after 4 s, but heartbeats pass, and an idle link is found stalled only once it is used. **That this link had been idle is an inference.** The driver's node logged the stall 0.2 s before the actor was created. **That the driver had yet to hear of it is an inference too.** |
| P | `failure_without_cause`, `stream_length` | Three `GeneratorDivergedError`s and one short stream. Each generator was running when a node was killed, or cut off for over 15 s, and the digests show that all four were nondeterministic. The audit never read the short stream's last ref, but a node logged that error within 0.03 s. In a directed case such a stream's last ref is ready and raises it, and a deterministic stream is whole. | **A gap in the audit,** which does not know this error. |

Neither checker was changed, so all three can be flagged again. W and T each need a fault that lasts about 15 s or more.

The check allowed 900 errors of final loss in the small clusters and 108 among 72 nodes, each under one of the four exceptions. Five of them were under (a).

### Directed cases

The last two fixes of `Pool`, 4d69a096 and 0aa0c17e, held. Seven earlier scripts about pools pass, and 11 ways for a function to reach what its initializer
filled gave the standard pool's answers. At dbb4a843 none of those 11 did. A lambda with another name for the object still misses it, as at dbb4a843, which is the
known `pool_misses_what_was_filled_through_a_class`.

### Rows

- By the audit's rules: B2-B6, B8, B10, B12-B17, B19, D1, D3, D5-D7, D9, D11-D14, D16, D17, D19, D22-D25, D27, D37, D39, D40, D42, D71, D75.
- Only as far as the check's rules go, since their original reproducers were not run again: B20, B23, D8, D15, D21, D26, D29, D30, D32, D35, D38, D41, D45, D46, D48,
  D49, D51, D54-D60, D62, D66, D67, D69, D70, D72, D73.
- Only as the runs exercise them: B1, B7, B18, D2, D4, D10, D28, D31, D33, D34, D61, D63, D68.
- Once each:

| Row | Result |
|---|---|
| B25 | **Only in part:** the run of 72 nodes, on one real machine. |
| D36 | Held: `make check-versions OLDER=dbb4a843` passed its 12 cases. |
| D47, D50 | Held in the 17 cases of `check/attack` other than its floods, which were not run. |
| D74 | Held with Modin 0.37.1 and Daft 0.7.26: 7 cases of `check/libraries`, three of them with faults. The writers' cases were not run. |
| B24, D76 | **Only in part:** `make demo` ran the full shuffle on four nodes, with every byte right. It took 4.4 s, not 2, on a busy machine and without a release build. The other commands of the documents were not run. |

- **Not checked at this commit:** B9, B11, B21, B22, B26, D18, D20, D43, D44, D52, D53 and D64, which were checked at a77b0820, and D65. The known issues' own scripts
  and the earlier tester's random refs and floods were not run. No run had more than one real machine, or a fault of over two minutes.

## At 83023e25

A tester who wrote none of the code made each run once, with new seeds and unchanged checkers. All ran at the same time on one machine of 32 cores,
whose five-minute load was 109 just afterwards. The audit measured no starvation. **Neither checker raised a flag.**

| Checker | Seed | Seconds | Faults | Requests | Flags |
|---|---|---|---|---|---|
| `make check-promises` | 4300 to 4302 | 420 | 67 | 434,184 | None |
| The audit, overlap 0.4 | 4350 | 420 | 15, in 12 episodes | 119,775 | None |

The check allowed 536 errors of final loss, each under one of the four exceptions: 60 under (a), 277 under (b), 4 under (c) and 195 under (d).
These were not examined by hand. The gaps that the checkers showed at 0aa0c17e remain, and these runs were not flagged for them.

### Directed cases

The last fix, which fails a submitted job that leaves files in a folder that is deleted, held in about 35 jobs.

- **Status 75, as it should be:** a hidden file, a name that is not text, a late writer, a filter, a task's file on the same machine, a node with a
  relative `--dir`, and a client's folder that was deleted or that another user could change.
- **Still succeed:** the five examples, drivers that call `treadle.init` there, with tasks, an actor, a pool or a `working_dir`, and a job that removes its files.
  Nothing in `deploy/` submits a job; those files were read, not run.
- **The cost:** a job also fails if it leaves only an empty file, a named pipe, a link to a file, or the `__pycache__` of a module that it made and removed.
  That last job was shown to succeed with the previous commit's runner.
- **Not covered by the fix:** a job with `--working-dir` still succeeds while the files in its copy are deleted, as documented.

### Not checked

Only the rows that the two checkers' rules cover were checked. The rows that need a directed case, the known issues' scripts and the large cluster
were not run again. No run had more than one real machine.

## The other runs

| Run | Commit | Result |
|---|---|---|
| The review's reproducers | 0aa0c17e, 83023e25 | All 164 pass. |
| The main job in both forms and with tables, on 1, 32 and 400 nodes | 83023e25 | Right. |
| The main job in both forms, with a machine of 8 nodes in 32 lost near the peak | 83023e25 | Right. |
| The soak, for an hour | 0aa0c17e | Passed: 12,300 jobs, with 114 workers and 57 nodes killed. The load was highest early on, which favours its verdicts on times. |
| A soak of 15 minutes | dbb4a843 | **Failed** on one job's time, while the machine's load rose from 3 to 120. |
| `make check-libraries` | 0aa0c17e | All 15 pass. |
| The flood of a million waits, three times on an idle machine | 83023e25 | Within every limit. All were told after 6.3 s (5.3 to 6.5), against 4.4 s (4.2 to 6.0) at a92818d. Heartbeats' p99 was within 10 ms. |
| A node's death, three times on an idle machine | 83023e25 | Within every limit. Small gets beside a dead holder had a p99 of 137 ms (134 to 177), against 91 ms (71 to 95). On a busy machine, earlier commits twice missed that limit of 250 ms. |
| Fan-out, re-entrancy and overload, once each | 83023e25 | Within every limit. |
| The whole CI | 83023e25 | **One test failed:** [a node behind a very slow link was given up on](../bugs/a-node-behind-a-slow-link-is-still-given-up-on.md). |
| The whole CI | 8c4a3527 | **Another test failed:** [a Dask graph stored too much at once](../bugs/dask-chunks-pile-up-before-their-readers.md). |

## Leads that nobody followed

Each was seen once, or only read in the code, and has no script.

- With one of four machines dead and another silent, a restartable actor was not restarted in 115 s.
- If a name has several addresses and the first is paused or draining, `init` and `submit` try no other.
- After `cd sub` in a submitted `--working-dir`, the driver and its tasks resolve a relative path in different folders.
- A `working_dir` leaves out a folder whose files are all ignored, and an unsent folder before it on the module path is overtaken in tasks.
- A task's `env_vars` can change what `${HOME}` expands to in its job's.
- In a `Pool`, two closures of one variable are split, and a manager's proxy in `initargs` raises.
- Daft resolves relative paths in the job's first folder, and Modin's `melt` gave another order of rows than pandas.

The two checkers found nothing at the last change. That does not mean that no promise is broken: the README lists the known issues, and the
checks of the commits just before it raised the flags above.

Clean run: 83023e25
