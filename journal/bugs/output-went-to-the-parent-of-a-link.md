# Output went to the parent of a link

## How it showed

`to_zarr("link/../out")` put the metadata in one folder and the chunks in another, so the array read back as zeros. Daft wrote to
that other folder too, and an overwrite cleared it. A script that writes to `dirname(__file__) + "/../out"` meets this when it is
deployed behind a link.

Found by a tester, who wrote to odd paths.

## The cause

`abspath` drops `link/..` as text, while the kernel follows the link first. Daft's overwrite also listed a folder with a backslash
in its name as the one without.

## The fix

`absolute` resolves a path up to its last `..`. `realpath` of the whole would change the paths that Daft returns, and a link may
lead elsewhere on each machine. The backslash is escaped.

## The cost

None.

## The test

`test_the_parent_of_a_link_is_that_of_its_target`, and `test_daft_overwrites_only_the_folder_that_it_was_given` in
`check/libraries`.
