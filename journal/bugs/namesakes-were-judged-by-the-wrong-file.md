# Namesakes were judged by the wrong file

## How it showed

Tasks refused a sent module that was an alias of another, or the source of one that the driver had compiled. `init` raised `TypeError` beside a module
that was a proxy. A task ran the `rates` at the top of the `working_dir`, although the driver had taken one from a subfolder.

Found by a black-box test of a job's surroundings.

## The cause

The check took `__file__` for the source of whatever had a name in `sys.modules`, and passed every file in the sent folder.

## The fix

A replaced module's file is looked up on the path, a compiled one is compared by the source beside it, and only the very file that was sent is passed.

**Still open:** a replaced module whose file is not on `sys.path` is not compared.

## The cost

A compiled module that is older than its source passes for that source.

## The test

`tests/api/test_namesakes.py`.
