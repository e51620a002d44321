# A `.gitignore` that listed what to keep lost every subfolder

## How it showed

With `*`, `!*/` and `!*.csv`, a task had no `data/` and summed nothing. With `data/**/*` and `!data/**/`, ignored files were
sent, which was a regression of [an earlier fix](working-dir-lacked-files-that-git-keeps.md).

Found by an independent tester of the clients.

## The cause

The library that matched the lines lets one that names a folder match all that is under it, and ranks its matches. Git does
neither, and the code that made up for this was a guess.

## The fix

Treadle reads the lines itself (`ignore_files.py`), and the last that names a path decides. The result was compared with
`git ls-files` for 6,000 random sets of lines. They differ only for lines such as `a**/b`, where git departs from its manual.

## The cost

None. There is one dependency fewer.

## The test

`test_a_gitignore_line_applies_to_a_path_itself_as_in_git`, in `tests/api/test_runtime_env.py`.
