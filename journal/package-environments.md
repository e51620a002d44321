# A worker with no slot installs a job's packages

## The problem

A job that lists packages under `pip` or `uv` needs them installed on each machine before its first task runs. That takes
from two seconds (pandas 2.3.3 and its dependencies, 109 MB, from a nearby index) to many minutes if something has to be
compiled. Meanwhile the node must go on answering, and other jobs must be able to use its CPUs. Several nodes may share a
machine, and any of them may be killed during the build.

## The options

The first option and the last were built. The other two were rejected from the way that the node already works.

| Option | Why it was rejected or chosen |
|---|---|
| The first task's worker installs the packages (4abcfb8). | That worker holds a slot, and so does every other worker that waits for the same build. The task's `timeout` runs meanwhile, and `cancel` had no effect in the 120 s for which a test held the build. |
| The same, but the worker lends its CPUs as a blocked task does. | The node then starts another task of the job, which blocks in turn, until thousands of workers are waiting. An actor does not lend its CPUs at all. |
| The daemon runs the installer as a child process. | The installer cannot fetch the job's `working_dir`, in which the requirements may name wheels. The daemon would also need its own way to stop the child with the job, and to relay its output. |
| The node starts a worker with no task and no slot, and keeps the tasks outside its queues until that worker reports. | A worker already belongs to a job, answers the failure detector from another thread, and can fetch objects. It then runs the first task itself. |

## The choice

`node/executor/installations.rs` holds the waiting tasks, and `python/treadle/_runtime_env/installer.py` builds the
environment. The node's table only saves time: every worker checks the cache for itself, and builds whatever is missing.

- A worker is forked from the ordinary zygote, and puts the environment's packages on its module path. It does not start
  another interpreter, so a worker with packages starts about as fast as any other. In return, Treadle and cloudpickle
  are always the node's own, and such a worker is never forked with pyarrow and pandas already imported.
- Each build has a folder of its own, which is renamed when the build is complete. Locks on one file say who is building
  and who is using each environment, and the kernel releases them however a process ends.
- An environment's name includes the id of the machine's boot. Syncing tens of thousands of files would be slow, and
  without that a loss of power could leave an environment that looks whole and is not.
- An installing worker that is given up on is killed, although other frozen workers are not. It owns no objects, and its
  lock would stop every node of the machine.

## Wrong guesses

- The first design, which was never run, forgot an installation when its last worker exited. A task could then starve: it
  would lose a free slot to another job while the cache was checked, and its idle worker would retire before the next slot came free. The
  node now remembers an installation until the job ends.

## Measuring it again

`pytest tests/api/test_package_environments.py` holds a build at a gate while it fills every CPU, and kills builds.
`treadle-sim search 1500 --from 6000000000` runs tasks and actors in several environments under faults.
