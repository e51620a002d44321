# A dated log kept a submitted run from resuming

## How it showed

A submitted script wrote an ignored log beside itself, with the time in its name. Its next life adopted nothing.

Found by a black-box test of submitted jobs.

## The cause

Keys covered the names of ignored files that lay beside others, since a task may list their folder.

## The fix

A folder that has an ignored file with a digit in its name counts as changed after the start, so keys leave its ignored names out.

## The cost

A task that lists that folder, or misses a file there, runs again even if the name never changes.

## The test

`test_a_dated_log_keeps_only_those_who_could_see_its_name_from_being_adopted`.
