# Ignored files got in a job's way

## How it showed

One line in an ignored log kept a submitted run from resuming. An ignored download of 300 MiB failed `init`, as did
50,100 folders of ignored files.

Found by a black-box test of a job's surroundings.

## The cause

Ignored files that a command had made, and the folders of ignored files, were sent like any other file. So they counted
towards the archive's limits and each call's key.

## The fix

The archive marks such files. Keys leave out their contents, and workers take them for new, so only their readers run
again. Those for which there is no room become links that cannot be opened. Folders do not count as files.

## The cost

Readers of an ignored file are not adopted even if it is the same. Keys still cover ignored code, the names of folders
and of ignored files that lie beside others, and everything if packages are installed from local files.
An archive holds at most a million names.

## The test

`tests/api/test_ignored_files.py`.
