# Tasks mixed two releases of a module that only they import

## How it showed

A task gave 19, and a later one on another node gave 7, with no fault and no error. It took a folder that had been prepared before the job and was renamed into place during it,
or a link behind a link that was pointed elsewhere. A plain edit was enough if the second import was in a process that a task had forked.

Found by a test of the leads that the design had left open.

## The cause

A node asked the others only about a file whose `st_ctime`, or that of a link that its path spelled out, was later than the job's start. A rename changes neither.
A forked child has no link to its node, and took the lack of answers for consent. Nor did it tell another machine what it had imported.

## The fix

Every name that the kernel looks up on the way to the file counts, and a child has its worker ask and tell for it. [The design](../module-editions.md#what-is-left-to-the-file-system) has the options.

## The cost

Two `lstat` calls for each step of a path, and 6 bytes in a template for each folder on the way to the driver's module path. A folder that is in doubt costs a round of `check-module` tasks.
A child raises if its worker's main thread stays in native code for a minute, or if a task has taken over `SIGWINCH`.

A mount that is put over a folder changes no time, and is not noticed. Nor is anything in a Python that a task starts afresh, which has no part of Treadle in it.

## The test

`tests/api/test_edited_modules.py`, in which 14 of the new cases failed before.
