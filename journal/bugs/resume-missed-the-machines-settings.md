# A resumed run missed changes to the machine's settings and behind a package's link

## How it showed

A task read a file under `~/.config`, or code behind a linked folder in a package. That changed between lives, and the task was adopted.

Found by a review of what resumed runs compare.

## The cause

Settings and libraries differ between machines, so they were never compared. The walk of `site-packages` skipped deeper links, for fear of a cycle.

## The fix

A driver compares those paths if it has the worker's machine and mounts. The walk follows every link that does not lead back.

**Still open:** the settings of other machines, and a hard link with its old size and time, which only reading every installed file would show.

## The cost

Each check also examines the libraries that the worker had loaded.

## The test

`test_the_settings_of_the_drivers_own_machine_are_compared` and `test_an_edit_behind_a_linked_folder_in_a_package_shows`.
