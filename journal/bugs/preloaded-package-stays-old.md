# New jobs got the old version of an upgraded package

## How it showed

A package that pandas imports was upgraded on a running node. The next job's tasks ran the old version, with no warning.

Found by the independent review of a92818d.

## The cause

A zygote that had imported pandas was shared by all jobs with the same module path, for as long as it was in use.

## The fix

A zygote records the files of the modules that it has preloaded, and the names in its `site-packages` folders. Each new
worker checks them, and starts afresh if anything has changed. Files are compared by their inode and by the time of
change that the kernel keeps, since reading them all would cost more than preloading saves.

## The cost

A preloaded worker makes about a thousand calls of `stat` as it starts. After a change, the zygote's workers import the
libraries themselves, until it has been idle for a minute and is replaced.

## The test

`test_a_new_job_gets_a_preloaded_package_as_it_is_now` in `tests/api/test_fresh_code.py`.
