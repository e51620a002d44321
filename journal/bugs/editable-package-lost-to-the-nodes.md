# A job's editable package lost to the node's

## How it showed

A `pip` package named its code's folder in a `.pth` file. The node had a package of the same name, and workers imported
the node's.

Found by an independent tester of the clients.

## The cause

Python appends such folders to the module path, behind the node's packages.

## The fix

They are moved to just behind the environment's own folder.

## The cost

None.

## The test

`test_a_folder_that_an_environments_pth_file_names_comes_before_the_nodes_packages` in
`tests/api/test_package_environments.py`.
