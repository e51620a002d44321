# A script in a linked subfolder of its `working_dir` ran other code than was sent

## How it showed

`project/jobs` was a link to a folder elsewhere. The tasks of a script in it imported the script's neighbours from the live folder,
which had been edited since `init`.

Found by a tester of the clients, by reading.

## The cause

Python resolves the links in a script's path. [The earlier fix](linked-working-dir-ran-other-code.md) knew only the other names of the
`working_dir` itself.

## The fix

A package also carries the names by which the module path reaches a linked subfolder that was sent, each with its place in the copy.

At first such a copy was always searched first, so it overtook a folder of patches that had not been sent. A tester of the fixes found
that. It now keeps its place on the module path, and the top of the `working_dir` comes after it, or that would
overtake it in turn, as another tester found.

## The cost

Packing looks once more at each folder.

## The test

`test_a_subfolder_that_is_a_link_is_imported_from_the_copy` and the test after it, in `tests/api/test_runtime_env.py`.
