# A `working_dir` lacked files that git keeps

## How it showed

The top `.gitignore` had `*.csv`, and `data/.gitignore` had `!*.csv`. Tasks did not have `data/prices.csv`, and summed
nothing.

Found by an independent tester of the clients.

## The cause

A file was left out if any ignore file above it named it.

## The fix

A `!` line overrules the ignore files of the same name in the folders above. It does not overrule `excludes`, and a
`.gitignore` does not overrule a `.rayignore`. A line that takes back a folder does not take back the ignored files in
it.

## The cost

None.

## The test

`test_a_deeper_gitignore_takes_back_what_git_would_and_nothing_else` in `tests/api/test_runtime_env.py`.
