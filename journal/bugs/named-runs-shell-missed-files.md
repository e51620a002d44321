# A named run's shell script took existing files for missing

## How it showed

A task's `sh` loop with `[ -f ]` and `&` skipped up to 8% of its files, and exited with 0. There was no fault.

Found by a black-box test of resumed runs.

## The cause

The filter had begun to hold lookups, and children inherit it. The shell's own `SIGCHLD` ended a held `stat` with `EINTR`.

## The fix

The filter holds a lookup or a listing only if it comes from the worker's own copy of the C library. Another program has its copy at another address.
`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` would not do, since it shields a call only once the listener has received it.

**Still open:** native code in the worker or in a fork of it can be interrupted in this way by a handler of its own. So may a child on a machine that does not randomise addresses,
and elsewhere about one child in a million.

## The cost

Native code that bypasses the C library, as Go's does, is seen to open files but not to examine or list them. That is a known issue, and far rarer than a shell.
A filter sees a call's number, arguments and address, but not its process, so holding those lookups would hold the shell's again.

## The test

`tests/fixed_issues/named_runs_shell_script_takes_existing_files_for_missing.py`.
