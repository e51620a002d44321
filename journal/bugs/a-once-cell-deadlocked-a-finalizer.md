# A once-cell deadlocked a finalizer or a signal handler

## How it showed

A driver hung for ever if a `__del__` called Treadle during its first pickle, or a signal handler did during its first
read of a frame.

Found by the independent review of a92818d.

## The cause

The extension imported modules while it held a once-cell, and the nested call waited for the same cell.

## The fix

`interpreter::Cached` computes its value with no lock held, and clippy refuses PyO3's once-cell. The hooks and futures
are imported with the package, so a nested call never finds them half made. A nested call that needs a library which is
itself half imported gets Python's own error.

## The cost

Importing Treadle also imports `concurrent.futures` and the worker's modules.

## The test

The first two tests of `tests/api/test_reentrancy.py`.
