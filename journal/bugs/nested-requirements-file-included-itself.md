# A nested requirements file included itself

## How it showed

`deploy/requirements.txt` had `-r requirements.txt`, and the job ran without the project's pins.

Found by a black-box test of upgrades.

## The cause

The name was looked up beside the file, and the cycle was skipped.

## The fix

A file that names itself means the one at the top of the `working_dir`.

## The cost

None.

## The test

`test_a_file_that_names_itself_means_the_one_in_the_working_dir` in `tests/api/test_requirements_files.py`.
