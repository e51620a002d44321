# A class lost its attributes between tasks

## How it showed

Two functions that used one class of the script took turns in a worker. A model that the class kept was loaded by every
task, and a counter was always 1.

Found by an independent tester of the fixes.

## The cause

[The fix](result-with-two-script-classes-was-not-recomputed.md) that restores a function's classes put back every member.

## The fix

Putting back only the members that no task had assigned was worse. A tester showed a class with one day's rows beside
another day's name, and so a wrong sum. Nothing is put back now, as in Ray.

## The cost

The loss that the earlier fix had cured is a known issue again.

## The test

`test_a_class_keeps_what_tasks_assign_to_it_although_two_functions_take_turns_in_its_worker`, in
`tests/faults/test_repeatable_results.py`.
