# Ordinary requirements files failed, or were misread

## How it showed

A lock file that listed Treadle with hashes failed, as did one with a byte order mark or in UTF-16. `-r requirements.txt` in
a subfolder installed the project's top file in silence.

Found by black-box tests of a job's packages.

## The cause

The file was read as physical lines of UTF-8, and its folder was forgotten.

## The fix

It is read as statements, in the encoding that its mark names. The files that it includes are read with it, and its other
paths are rewritten for the nodes. uv is told to leave out Treadle wherever it is needed.

## The cost

None. A uv that is too old to know `UV_EXCLUDE` still looks for a Treadle that a package depends on.

## The test

`tests/api/test_requirements_files.py` and `tests/fixed_issues/requirements_file_that_lists_treadle_fails.py`.
