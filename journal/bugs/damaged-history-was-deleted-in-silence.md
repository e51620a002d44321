# A damaged history was deleted in silence

## How it showed

After a backup of a running node was restored, or one bit had changed, `treadle jobs --all` said that no job had run, and the file was gone.

Found by a black-box test of the operator's tools.

## The cause

A file that failed any checksum was deleted, on the guess that other nodes had its records. One whose header seemed to name
another format was passed over.

## The fix

The file is set aside, and commands warn for as long as it is there. Each record has a checksum of its own, by which the sound ones are
found. A node deletes only a file that fails while it has it open, since it has those records in memory.

## The cost

Each stored record has one more field, of 30 bytes, which earlier versions ignore. Their own records cannot be salvaged.
The warning stays even if other nodes had every record.

## The test

`test_a_damaged_file_gives_its_sound_jobs_and_is_warned_of_until_it_is_deleted` in `tests/faults/test_damaged_history.py`.
