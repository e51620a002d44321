# A resumed run adopted a retry that had skipped its write

## How it showed

A task wrote its file unless that existed. Its first attempt wrote it and then failed, and the second had no effect. The next life cleared the folder and
adopted the task, so the file was missing.

Found by a tester of resumed runs.

## The cause

Only the last attempt's effects were looked at.

## The fix

A task that may have started twice is not recorded, unless it says `resume=True`. An attempt that died cannot say what it did. The task's consumers
are still recorded, since otherwise one retried map would bar every later stage.

## The cost

What a lost machine was running in one life runs once more in the next, and needs its inputs for that.

## The test

`test_a_retry_that_finds_its_file_written_already_is_not_adopted` in `tests/api/test_resume.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
