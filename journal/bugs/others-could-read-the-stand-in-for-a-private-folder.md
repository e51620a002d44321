# Others could read the stand-in for a private folder

## How it showed

A driver worked in a folder of mode 0700 that the node's machine lacked. Every user of that machine could read what its tasks
wrote by relative paths.

Found by a black-box test of security against local users.

## The cause

The folder `treadle-JOB-NODE` was made with the mode 0755.

## The fix

It has the mode 0700. The original's mode would not do, since its privacy may come from a folder further up.

## The cost

Only the node's user and root can collect those files.

## The test

`tests/fixed_issues/other_users_read_what_tasks_write_for_a_private_folder.py`.
