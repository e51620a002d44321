# A tester's pass over the registry, and over the work on tables' shapes

The tester wrote none of this code. The runs began at 39d12321, in a quick build, on four cores of a busy machine. Nodes were real
processes, mostly in network namespaces. Each row is one run of each case, unless it says otherwise.

## The registry

| What an operator did | What happened |
|---|---|
| Seven nodes made their first call at once, four times | There was one winner, and all saw its value. |
| A partition at the founding: 3 and 4 nodes, 2 and 2, 1 and 1 | Only a majority founded a registry. Others had `RegistryError` in 20 s. |
| Three rounds of restarts of 2, 3 and 7 nodes, by kill and by drain | The names stayed. They were lost if nobody waited for catching up. |
| Eight rounds of kills and `treadle up`, on 2 and 3 nodes with a nearly full registry | The name that was checked stayed. |
| A lone node was replaced by another, by kill and by drain | The registry carried on, unless the kill came before the new node had caught up. |
| Machines lost power in turn, and were replaced at new addresses | **[Every name was lost](../bugs/node-caught-up-before-a-vanished-voter-was-replaced.md)** in one run of four. After the fix, six runs held. |
| All five voters of seven nodes were drained at once | It took 0.4 s, and the name stayed. |
| `treadle scale` went between 1 and 9 nodes under constant writes | No call failed, and the slowest took 0.03 s. |
| The leader was paused for 20 s, and then every node for 25 s | No answer was stale. |
| Three or all five voters lost power, then `forget` and `recover-names` | It recovered all 252 entries, or none, and said which. |
| With no majority: tasks, `down`, and a drain with a deadline | Tasks took the 15 s that finding silent nodes takes. The others took about 1 s. |
| `recover-names` at two or four nodes at once, four times | One registry came of it. Nothing but gossip's speed ensures that. |
| `recover-names` at a node that was cut off from a working majority | **[There were two registries](../bugs/names-recovered-beside-a-working-registry.md).** It now refuses. |
| Two clusters merged, with names in one or in both | It went as the manual says. |
| Empty, huge and odd names; 3,000 published names; 45,000 entries | Each worked, or had a typed error at once. A full registry still removed a name. |

These remain, and the manual says so:

- A node that is restarted with no `--join` is another cluster. It does not know the old names, and lets them be taken again.
- If one of two voters vanishes and is not forgotten, its replacement is listed as alive, but has no copy of the names.
- Draining every node destroys the names without a word.

Two oddities are not the registry's. If the old node of two is drained before the new one has caught up, and something is published, the
new one stays catching up, presumably for want of a second copy. And a scaler that replaced another within a second sometimes shrank to two
nodes instead of one. That happened in two of four runs with no registry, too, and was not traced.

## Tables

Two gains were taken back: [the shuffle without concatenation](../bugs/dask-shuffle-cast-unlike-partitions-differently.md) changed
values, and [huge pages](../bugs/huge-pages-bloated-sparse-arrays.md) bloated sparse arrays.

The author's seven failed searches had left no seeds, so all 24 generated tests were run again with `TABLE_EXAMPLES=1500`. 23 passed. Six
took 60 to 98 s, so a busier machine would take them past the limit of 120 s, which `--timeout` does not raise. The test of Dask's columns
did meet that limit with 4,000 examples, and passed four runs of 1,000.

The one other failure was the test's. pyarrow calls a slice invalid for rows outside it, which are not stored, so the equal copy was
valid. Of 961 such values, all came back equal and no valid one became invalid, both now and at 9677b56d.

## Changed tests

| Test | Verdict |
|---|---|
| The licences of slog, raft-proto and fxhash | Rightly replaced: each exception is by name, and slog's by its exact terms. |
| The simulator's operator, who forgets nodes and recovers names | Sound. It recovers only if most voters have really ended, and forgets only a node that has. It checks no history after a recovery. |
| `assert_same`, changed by this tester | It now lets the equal copy of an invalid Arrow value be valid. |
