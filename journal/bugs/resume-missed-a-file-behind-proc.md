# A resumed run missed a file that was read through /proc

## How it showed

A task read `/proc/self/cwd/rate.txt`. The file was changed between two lives, and the second was given the old rate.

Found by a black-box test of resumed runs.

## The cause

Every path that began with `/proc`, `/sys`, `/dev` or a folder of packages was excused, even if it led out again.

## The fix

A worker follows a process's `cwd`, `root` and `fd/N`, and records the path behind them. If that cannot be told, its tasks run again.
A path that climbs out of an excused folder by `..` is judged like any other.

## The cost

Tasks that read changed files in these ways run again.

## The test

The five channels "behind" and "beside" of `test_a_life_sees_only_its_own_nonce` in `test_resume_intake.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
