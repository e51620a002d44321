"""The functions with which a user watches a job. None of them costs the job anything until it is called.

| Module | What it is for |
|---|---|
| `why` | Explains in a sentence what a pending ref is waiting for. |
| `progress` | Shows a progress bar until a set of refs is ready. |
| `progress_bars` | Draws that bar in a terminal or in a notebook. |
| `timeline` | Collects a trace of the job's finished tasks from the nodes. |
"""
