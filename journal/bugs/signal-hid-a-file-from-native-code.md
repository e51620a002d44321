# A handled signal hid a file from a named run's native code

## How it showed

A task handled a timer's signal, and some of its native code's lookups failed with `EINTR`. So did calls such as `os.mkdir`.

Found by a black-box test of resumed runs.

## The cause

A signal ends a call that the worker's filter is holding, unless its handler has `SA_RESTART`. Python's handlers lack that flag.

## The fix

In a named run's worker Python's handlers get the flag. That alone would keep an alarm from ending a wait for a pipe or a lock, so a handler in front of Python's
ends those waits with `EINTR`, as the kernel would have.

**Still open:** a handler that native code sets by itself.

## The cost

One more system call for each signal. The code for ARM64 has not been run.

## The test

`test_resume_signals.py`.
That test and the fix are in b26e5de2. Both went when [marks](../resume-marks.md) replaced the watcher.
