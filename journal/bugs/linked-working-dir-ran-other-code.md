# With a linked `working_dir`, tasks ran other code than was sent

## How it showed

A script in `project/jobs` named its `working_dir` through a link. Tasks imported the script's neighbours from the live
folder, which had been edited since `init`.

Found by an independent tester of the clients.

## The cause

Python resolves the links in a script's path, and a worker compared that path with the `working_dir`'s as text.

## The fix

A package carries the other names by which its packer knows the folder: its real path, and any link to it in the module
path.

## The cost

None.

## The test

`test_a_subfolder_is_imported_from_the_copy_although_a_link_leads_to_it` in `tests/api/test_runtime_env.py`.
