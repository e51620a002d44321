# A resumed run excused some looks at data

## How it showed

A run mixed two lives' versions of a `.py` file that tasks read with `linecache`, of a file whose name ends in `>`, and of one under `PYTHONPYCACHEPREFIX`.
It also missed a module that tasks sought by a computed name, and that was added between lives.

Found by a black-box test of resumed runs.

## The cause

The excuses for tracebacks and for bytecode went by names alone.

## The fix

`linecache` is excused only for the modules that quote loaded code. A name such as `<string>` is excused only if it is opened in vain.
Under the prefix, only bytecode and the writing of it are excused. A search for a module that fails records each place where its source or package could have been.

**Still open:** data below a folder named `site-packages` or `__pycache__`, and a module with a computed name that is added as an extension or in front of another.

## The cost

A library that quotes the script through `linecache` by itself makes its worker's tasks run again after any change to the script.

## The test

Three channels of `test_a_life_sees_only_its_own_nonce`, and `test_data_among_the_bytecode_counts_and_the_bytecode_does_not`.
`tests/fixed_issues/resumed_run_misses_a_module_that_was_added.py` has the module.
