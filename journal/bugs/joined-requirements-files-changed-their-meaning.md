# Joined requirements files changed their meaning

## How it showed

`-i URL` failed if an included file had `--index-url URL`, and `-f wheels` failed in a folder called `c#`.

Found by a black-box test of a job's surroundings.

## The cause

Files are joined for the nodes. A repeated index was found only by its text, and paths were written unquoted.

## The fix

An index is given one spelling, and a path with `#` is written as a URL.

## The cost

None.

## The test

`tests/api/test_requirements_files.py`.
