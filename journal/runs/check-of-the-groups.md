# A check of exclusive resources, placement groups, Tune and Train

Someone who had written none of it read the code at ed28191b, and ran small programs on real processes of one very busy machine.
GPUs were only counted, with a file's lock for their memory.

## What broke

| Finding | Now |
|---|---|
| [A pause or a lost machine gave a ready group's place to a waiting one](../bugs/waiting-group-took-a-ready-groups-place.md) | Fixed |
| [Actors with only CPUs or memory were killed](../bugs/actor-was-killed-for-cpus-or-memory.md) | Fixed |
| [A retry waited for its grandchild's GPU](../bugs/retry-waited-for-its-grandchilds-gpu.md), which is a regression | Fixed, except below a task of a restarted actor |
| [Train inside Tune hung when the trial's node froze](../bugs/removal-left-a-silent-actor-alive.md) | Fixed |
| [A search with a ref in its parameters was not restored](../bugs/search-with-a-ref-was-not-restored.md) | Fixed |
| [A retired worker's leak killed a bystander](../bugs/retired-workers-leak-killed-a-bystander.md), which is a regression | Fixed |
| [An idempotent task with a custom resource was repeated late](../bugs/second-attempt-waited-for-its-firsts-resource.md), which is a regression | Fixed |
| [Six sixths did not fit](../bugs/six-sixths-did-not-fit.md) | Fixed |
| [A silent user keeps an actor's GPU](../bugs/silent-user-keeps-an-actors-gpu.md), which is a regression | Known issue |
| A GPU task that leaves a call or an actor keeps its process, and the GPU is given out again | Known issue. A node cannot tell whether what was left needs that GPU. |
| Small groups or actors starve a large task, and actors starve a large group | Known issue. Claims are granted before any task of their job, so a cure needs one order for both. It was not tried. |

## What held

- Six creators made and removed groups on three nodes for 45 s, among timeouts, kills and slow constructors. Of 738 tasks and actors none shared a GPU, each
  ended with a result or a typed error, and everything came free.
- A worker's group outlasted a later task's timeout, forced cancel and removal. Groups ended with a killed, crashed or dropped actor, and with a driver that exited or was killed.
- Drains of a bundle's node, with tasks that had no retries, and of a creator's node.
- A group of four CPUs got through streams of tasks and of small groups in under a second.
- About 90 uses of the interface, some 60 of them on Ray too. Apart from the sixths and a NumPy index, both fixed, Treadle differs in the classes of some errors, in refusing
  `wait(-1)`, in taking a few things that Ray refuses, and in failing the work of a removed group where Ray was still waiting after 12 s.
- Tune: trials that raise, exit or are killed, `resume_errored`, HyperBand with half GPUs, artifacts, and a driver that was paused for 25 s. Each result came once,
  except that one trial of one interrupted search repeated a step after it was restored. Data's shuffles are refused inside a trial with one bundle, as on Ray.
- Train with a dataset, whose worker raises, is killed or is paused, and a second run that goes on from the first. Each epoch's rows had the right sum.

## The tests and promises that had been changed

| Change | Verdict |
|---|---|
| Four tests of lending, and the scripts of two known issues about it | Rightly replaced. The new test checks the state, the items and the exclusion. |
| The script of a halted worker's GPU | Rightly replaced. Its sibling, a worker that ends in good order, is a known issue again. |
| The promise that a holder may be killed | It was weaker than it need be, for an actor with only `memory` or CPUs. That is restored. |
| Two cases that said groups are unsupported, and the example of a missing module | Rightly replaced. |
| The oracle allows `Unschedulable`, and a killed worker, once a task's group has ended | As strict for every task outside a group. |
