"""Lead Q3. A job sets CACHE and `DATA=${HOME}/data`. A task sets its own HOME, and a CACHE inside it. Its DATA, which it did not set,
silently moves into that HOME too. Whether it does depends on the order of two unrelated entries of the job.

`${NAME}` is "the value of an earlier entry, or else the node's value" (docs/working.md), and "variables merge" (E5). With `--control`
the job lists DATA before CACHE, and the task has the job's DATA.

Cause: `merged_variables` in python/treadle/_runtime_env/job_setup.py keeps an overridden entry at the inherited one's place, and pulls
the task's entries that it names ahead of it, and so ahead of every later inherited entry.
"""

import os
import sys
import traceback

import treadle

OK = "the task had its job's DATA"


def main():
    entries = [("CACHE", "/var/cache"), ("DATA", "${HOME}/data")]
    with treadle.init(
        address="local",
        num_cpus=1,
        runtime_env={"env_vars": dict(entries[::-1] if "--control" in sys.argv else entries)},
    ):
        data = treadle.remote(lambda: os.environ["DATA"])
        own = {"env_vars": {"HOME": "/scratch", "CACHE": "${HOME}/cache"}}
        of_job, of_task = treadle.get([data.remote(), data.options(runtime_env=own).remote()])
    return of_job != of_task and f"the job's DATA is {of_job}, and a task that did not set it has {of_task}"


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
