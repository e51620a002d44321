"""Gives each worker its driver's environment: the module path, the variables, the working folder and shipped code.

A worker either gets all that the job's `runtime_env` asks for, or fails its task with `RuntimeEnvSetupError`. Nothing
here installs third-party packages: every node must have them already.

| Module | What it is for |
|---|---|
| `job_setup` | The settings that a driver sends to its workers, and how a worker applies them. |
| `packages` | Stores `working_dir` and `py_modules` as objects, and fetches them on each node. |
| `archives` | Packs folders as reproducible zip archives, and unpacks archives safely. |
| `code_cache` | A node's cache of unpacked archives, which its workers share. |
| `preloading` | Lets a zygote import pyarrow and pandas before it forks the workers that need them. |
"""
