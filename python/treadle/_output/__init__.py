"""Lets workers write a library's output, exactly once although a task may run twice.

An attempt *stages* its files where no reader looks, and returns a description of them. Only the attempt that counts has
its result saved, so only its files are *committed*, which gives them their real names. A commit uses up what was
staged, so it may be repeated, however late, and changes nothing. See journal/writers.md.

| Module | What it is for |
|---|---|
| `folder` | The hidden folder of one output, and the files that are staged in it. |
| `uploads` | Stages a file on S3 as a multipart upload that has yet to be completed. |
| `attempt` | The worker's side: stages the files of one attempt. |
| `staging` | The caller's side: makes the hidden folders, has files committed, and removes what is left. |

The writers that use all this are in `treadle._dask` and `treadle._as_ray`.
"""
