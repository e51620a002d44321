# A class lost its attributes between tasks

## How it showed

Two functions that used one class of the script took turns in a worker. A model that the class kept was loaded by every
task, and a counter was always 1.

Found by an independent tester of the fixes.

## The cause

[The fix](result-with-two-script-classes-was-not-recomputed.md) that restores a function's classes put back every member.

## The fix

It puts back only the members that are still those of the other copy. What a task has assigned stays.

## The cost

None. A list or a dict that a class starts with is still each function's own, and keeps what that function's tasks add.

## The test

`test_a_class_keeps_what_tasks_assign_to_it_although_two_functions_take_turns_in_its_worker`, in
`tests/faults/test_repeatable_results.py`.
