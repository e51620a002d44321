# A resumed run missed an edit by hand in `site-packages`

## How it showed

A user fixes a library in place after a failure, and starts the run again. It gave the old results.

Found by a tester of resumed runs.

## The cause

A key had only [the hashes in each package's `RECORD`](resume-missed-a-reinstalled-package.md), which an editor does not change.

## The fix

The key covers every file in the driver's `site-packages`. A file's hash is taken from its `RECORD` if its size is the recorded one and it is no newer than the
`RECORD`. Any other file is read. So two machines' installations still agree, and a file that was only touched costs nothing. A file with one link must also have an inode that is no newer, since `cp -p` keeps an old time.
Only of a file with several links does this trust a time that was set back.

| Option | Why not |
|---|---|
| Read every file | That is gigabytes at each start. We had thought it the only way. |
| Hash the sizes and times | They differ between machines, and the next life is often on another. |
| Go by the inode's time for every file | uv installs hard links, so each new environment changes that for all the others. |
| Look only at what the driver has imported | Tasks import more. |

## The cost

A named run examines each installed file. In Python, inside `init`, that took 0.55 and 0.81 s for 58,700 files, which is a fifth of a short job. The extension now does it on up to eight threads,
which `init` only starts, and the first call waits for what is left. On four cores of a machine with a load of 240, the whole walk took 0.17 to 0.18 s, and 0.26 to 0.33 s of CPU time. The `RECORD`s alone took 0.03 to 0.04 s. A cold disk takes longer. So does an environment that was copied or given another owner after its installation, since many of its files are then read. Other jobs pay nothing.

## The test

`test_installed_code_is_described_by_its_content_whoever_has_written_it` in `tests/api/test_resume.py`, and `test_an_installed_file_that_is_replaced_by_an_older_one_shows` in `tests/api/test_resume_keys.py`.
