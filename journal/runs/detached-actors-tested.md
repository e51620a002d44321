# A test of detached actors, by someone who did not write them

The commit was bf2d9dc9. Each case ran once, on one to three nodes of one busy machine, with the quick build.

## What broke

| Finding | Outcome |
|---|---|
| A script's last calls were lost in silence: 0 of 100 ran | [Fixed](../bugs/calls-to-a-detached-actor-were-lost-at-exit.md) for drivers |
| With no majority, each miss in a named namespace took 20 s, and the list raised | [Fixed](../bugs/a-named-namespace-made-a-job-wait-for-the-registry.md), but for the fault's first 15 s |
| A ref that an ended actor had made gave an error that was not final | [Fixed](../bugs/ref-of-an-ended-detached-actor-was-lost-only-for-now.md) |
| A detached actor in an ordinary group got a false error | [Refused at once](../bugs/detached-actor-in-an-ordinary-group.md) |
| A name with a surrogate broke `treadle actors` | [Fixed](../bugs/one-odd-name-broke-the-list-of-actors.md) |
| With only the keeper's daemon frozen, the actor restarted twice, after 15 s and after 33 s. It seems that the keeper moves to another node, and a standby then replaces it all the same. The instances did not overlap. | Open |
| A drain waits out its whole timeout for a keeper, which can never finish, and calls it a submitted job | Left, since it waits so for any actor |

## What held

- Ray Data, Tune, Train and Daft ran after `init(namespace=...)`, and founded no registry. Modin was not run.
- With a majority, a miss took 0.3 to 1.1 ms, and the first, which founds the registry, 13 ms.
- With a keeper frozen for 38 s, or two of three nodes, calls stopped and then went on with the same state.
- After SIGKILL of a keeper with 60 calls queued, none ran twice, and each that was not answered raised. The new instance came 14 s later.
- A submitted job's folder served a restart after the job and its source had gone. The submitter's own variables did not reach the actor.
- An array that was passed as an argument outlived its caller. A ref inside an argument gave `OwnerDiedError`.
- Remote drivers, named runs, forks, cancelling, and a detached actor that another had made all worked. So did names with dashes, slashes, markup and control characters. The dashboard was not opened.
- An embedded node left no process after its driver's exit or SIGKILL. Nor did `treadle down`, which named each keeper and took 3 s.
- The keeper of an actor that is killed as it starts stays for 10 s, although the name is free.

## The three replaced tests

| Test | Verdict |
|---|---|
| `test_bad_input`: the refusal of a detached actor became that of a detached default | Rightly replaced |
| `test_placement_groups`: the refusal of a detached group became that of an unknown lifetime | Rightly replaced |
| `test_data`: the refusal became a check that a library's actor is not in the registry | As strict for libraries. Nothing then checked that a program's own `ray.remote(lifetime="detached")` is really detached, so that was added. |
