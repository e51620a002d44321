"""Gives each worker its environment: the module path, the variables, the working folder, shipped code and packages.

A worker either gets all that the `runtime_env` of its job and its task ask for, or fails the task with
`RuntimeEnvSetupError`.

| Module | What it is for |
|---|---|
| `job_setup` | The settings that a driver sends to its workers, and how a worker applies them. |
| `variables` | Merges, expands and sets `env_vars`, for workers and submitted commands. |
| `places` | Which of a job's paths may be used on this machine, whose other users could have made them. |
| `task_environment` | The `runtime_env` of a task or an actor, and how its children inherit it. |
| `packages` | Stores `working_dir` and `py_modules` as objects. |
| `code_package` | Says where a worker finds one of those, and fetches it. |
| `marked_paths` | Paths that stand for files already sent, or for a submitted command's folder. |
| `overrides` | The modules of a `working_dir` that its driver takes from other folders. |
| `namesakes` | Refuses a sent module if the driver has imported another of its name. |
| `module_order` | Orders the module path of the Pythons that a submitted command or a task starts. |
| `archives` | Packs folders as reproducible zip archives, and unpacks archives safely. |
| `withheld_files` | What stands for the ignored files that an archive had no room for. |
| `code_cache` | A node's copies of each job's archives and packages, which that job's workers share. |
| `requirements` | Reads the `pip` and `uv` fields. |
| `requirements_files` | Reads a requirements file, with those that it includes. |
| `local_files` | Finds the files on a node that requirements name, and describes their contents. |
| `uv_inputs` | What uv is given and may read, and the digest by which an environment is used again. |
| `installer` | Builds virtual environments with uv, in a cache that the nodes of a machine share. |
| `folder_cache` | The locking that both caches use. |
| `package_versions` | Warns when a worker imports another version of a package than its driver has. |
| `preloading` | Lets a zygote import pyarrow and pandas before it forks the workers that need them. |
"""
