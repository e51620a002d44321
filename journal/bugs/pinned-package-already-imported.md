# A pinned package was ignored when the job had a working_dir

## How it showed

A job pinned `pathspec` and `typing_extensions`, and its tasks got the node's versions.

Found by the independent review of a92818d.

## The cause

The module that unpacks a `working_dir` imported both, before the job's packages were on the module path.

## The fix

That module imports `pathspec` only when it packs.

## The cost

None.

## The test

`test_a_pinned_package_is_not_hidden_by_one_that_treadle_uses` in `tests/api/test_fresh_code.py`.
