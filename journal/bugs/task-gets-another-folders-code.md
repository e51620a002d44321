# A task ran the working_dir of an earlier call

## How it showed

`f.options(runtime_env={"working_dir": "."})` sent the first folder's files again after the program had moved to another
folder, or had edited them.

Found by the independent review of a92818d.

## The cause

`RemoteFunction.options` cached its result by the text of the options.

## The fix

Options that name files are not cached.

## The cost

Each such call of `.options(...)` packs its folder. A program avoids that by keeping what one call returned.

## The test

`test_each_call_of_options_sends_the_files_as_they_are_then` in `tests/api/test_fresh_code.py`.
