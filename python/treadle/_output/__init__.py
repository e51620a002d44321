"""Lets workers write a library's output, exactly once although a task may run twice.

An attempt *stages* its files, and returns a description of them. Any folder may be inside what some reader lists, so a
staged file is in none. It is a result of the task, or on S3 an incomplete upload. Only the attempt that counts has its
results saved, so only its files are *committed*, which puts them in place. See journal/writers.md.

| Module | What it is for |
|---|---|
| `folder` | The folder of one output. |
| `permits` | The empty folders without which a commit changes nothing, so that a late one can be shut out. |
| `placing` | Puts a whole file in place, open to those who could read it after a direct write. |
| `files` | The files that are staged as results, and how each is committed. |
| `uploads` | Stages a file on S3 as a multipart upload that has yet to be completed. |
| `attempt` | The worker's side: stages the files of one attempt. |
| `shelf` | Where the caller keeps the staged files that the stores have no room for. |
| `markers` | The file that says that a commit has begun, and names its files. |
| `old_markers` | Reads what Treadle 0.2 left in its place. |
| `marking` | Keeps a write's marker, and stops an append where an earlier write has left one. |
| `errands` | Runs a write's own small tasks, which need none of the program's resources. |
| `staging` | The caller's side: has files committed, and removes what is left. |

The writers that use all this are in `treadle.tables`, `treadle._dask` and `treadle._as_ray`.
"""
