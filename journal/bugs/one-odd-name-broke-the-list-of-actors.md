# One odd name broke `treadle actors` for everybody

## How it showed

A name with a lone surrogate, as a file's name can have, made the command print bytes that are not UTF-8, or fail.

Found by a tester.

## The cause

Only control characters were escaped.

## The fix

Surrogates are escaped too.

## The cost

None.

## The test

`test_the_command_lists_and_ends_them` in `tests/actors/test_detached.py`.
