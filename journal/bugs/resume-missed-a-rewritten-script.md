# A resumed run missed a Python file that a task had rewritten

## How it showed

A later life's task rewrote a Python file in its node's copy of the `working_dir`. The task that ran it by its path was adopted.

Found by a review of what resumed runs compare.

## The cause

Every shipped Python file was taken for a module, which keys cover as it was shipped.

## The fix

Such a file counts as data unless the worker has imported it.

**Still open:** a module that is rewritten and then imported. Counting that would make any effect cost every task that imports shipped code.

## The cost

Its readers run again once a task of the later life may have had an effect.

## The test

`tests/fixed_issues/resumed_run_misses_a_script_rewritten_in_a_copy.py`.
