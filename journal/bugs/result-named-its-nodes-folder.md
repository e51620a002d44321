# A result with shipped code inside was not computed again

## How it showed

A function in a `working_dir` returned `defaultdict(lambda: 0)`. After its only copy was lost, `get` raised a final
`ObjectLostError`.

Found by an independent tester of the clients.

## The cause

A lambda or a local class travels by value, with the path of its file. Each node keeps a job's code in its own folder,
so a rerun on another node gave other bytes, and was refused.

## The fix

In a result, a function of a module that the worker imported names its file from the top of its package, and has no
`__file__` or `__path__` unless it uses them.

## The cost

A traceback through such a function shows a relative path.

## The test

`test_a_result_with_shipped_code_inside_is_computed_again_in_another_nodes_folder` in
`tests/faults/test_repeatable_results.py`.
