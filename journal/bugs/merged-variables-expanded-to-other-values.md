# Merged variables expanded to other values

## How it showed

A job set `DATA=${HOME}/data`, and a task that set only `HOME` and `CACHE` found `DATA` moved too. A task's
`PLUGINS=extra:${PLUGINS}` lost the job's value.

Found by black-box tests of a job's variables.

## The cause

The two lists were merged into one dict before they were expanded. That dropped replaced entries, and reordered the others.

## The fix

The entries are kept in the order in which they were given, replaced ones too. A name with no earlier entry always means the
node's value.

## The cost

A task that extends a variable of its job's no longer starts from the node's value.

## The test

`tests/api/test_surroundings.py`.
