"""This process's session, which is its connection to a cluster as the driver of a job or as a worker.

A process has at most one session at a time. The extension holds the connection itself.

| Module | What it is for |
|---|---|
| `lifecycle` | `init` and `shutdown`. |
| `job_ending` | The exception or the exit status with which a driver's job ends. |
| `cluster_info` | `nodes`, `cluster_resources` and `available_resources`. |
| `current` | The actor, the GPUs and the coroutine's task that this worker has at the moment. |
| `worker_output` | Prints in a driver what the job's workers print. |
"""
