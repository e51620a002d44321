# An adopted result kept one copy although its call asked for two

## How it showed

A user removed `copies=1` and resumed the run. Its results were adopted, and were lost for good with one node.

Found by a black-box test of resumed runs.

## The cause

A call's key left out `copies`, and nodes keep as many copies as a result was made with.

## The fix

The key covers `copies`, whose default counts as 2.

## The cost

A task whose `copies` has changed runs again.

## The test

`test_a_result_with_one_copy_does_not_stand_in_for_one_with_two` in `tests/api/test_resume_keys.py`.
