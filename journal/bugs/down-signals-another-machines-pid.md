# Down could signal a process that had the pid of another machine's node

## How it showed

This was found by reading. With `TREADLE_HOME` on a shared file system, `treadle down` took other machines' entries for
its own.

Found by the independent review of a92818d.

## The cause

Entries were told apart by their PID namespace, whose number is the same on every machine's first namespace.

## The fix

An entry has its kernel's boot id and its process's start time. Entries of another boot are not listed as live, and
`down` signals a pid only if the start time matches.

## The cost

Discovery entries have two more fields. Old entries are still read.

## The test

`test_down_signals_no_process_whose_pid_a_node_of_another_machine_has` in `tests/operations/test_truthful_commands.py`.
