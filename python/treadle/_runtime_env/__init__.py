"""Gives each worker its environment: the module path, the variables, the working folder, shipped code and packages.

A worker either gets all that the `runtime_env` of its job and its task ask for, or fails the task with
`RuntimeEnvSetupError`.

| Module | What it is for |
|---|---|
| `job_setup` | The settings that a driver sends to its workers, and how a worker applies them. |
| `task_environment` | The `runtime_env` of a task or an actor, and how its children inherit it. |
| `packages` | Stores `working_dir` and `py_modules` as objects, and fetches them on each node. |
| `archives` | Packs folders as reproducible zip archives, and unpacks archives safely. |
| `code_cache` | A node's cache of unpacked archives, which its workers share. |
| `requirements` | Reads the `pip` and `uv` fields. |
| `installer` | Builds virtual environments with uv, in a cache that the nodes of a machine share. |
| `folder_cache` | The locking that both caches use. |
| `package_versions` | Warns when a worker imports another version of a package than its driver has. |
| `preloading` | Lets a zygote import pyarrow and pandas before it forks the workers that need them. |
"""
