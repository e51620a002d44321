# An environment was used again although something that it was built from had changed

## How it showed

A job got old code in three cases: after a commit to a `git+file:` requirement whose files had been edited earlier; with
another value for a `${VARIABLE}` in a nested requirements file; and after an edit that was made during an earlier
build.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The environment's digest left out a repository's branches and a nested file's variables. It was also taken only before
the build, and the further sources were described only after it.

## The fix

The digest has the repository's `HEAD`, branches and tags, the values of the variables that the files use, and a package
that is called `build`. An environment whose sources changed while it was being built serves only the worker that built
it.

## The cost

A commit to a local project builds its environment again. Sources are read once more after each build.

## The test

The last three of the four tests that follow `test_an_idle_worker_is_not_used_after_an_edit_to_a_project_that_only_metadata_names`, in
`tests/api/test_fresh_code.py`.
