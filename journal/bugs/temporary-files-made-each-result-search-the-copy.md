# Temporary files made each result search the whole copy

## How it showed

With 10,000 shipped files, 200 tasks that each made and removed a temporary file took 5 s instead of 0.05 s. Found by a black-box test of submitted jobs.

## The cause

Any event in a copy made the next result wait for a search of all of it.

## The fix

The node notes the paths that the events name. A clean copy is still clean if all of those are gone and nothing was moved.
A rename, or a file that is still there, causes a whole search as before.

## The cost

The node keeps the path of each watched folder.

## The test

`only_a_file_that_is_still_there_causes_a_whole_search` in `crates/treadle-node/src/daemon/jobs/copy_search.rs`.
