# A restarted actor found its child's name taken

## How it showed

An actor with unlimited restarts created a named actor in its constructor. Its node was paused for 19 s, or its machine
was lost. The restart raised `ActorAlreadyExistsError`, and the actor was dead for good. A task with retries failed in
the same way.

Found by an independent tester of the core.

## The cause

A name is freed when its actor's owner is proved dead, but the owner is replaced after 15 s of silence.

## The fix

The driver keeps, with each name, the attempts and the instances on whose behalf it was taken. If an attempt fails with the error about
a name, even one from a subtask or from a child's constructor, its report says which of its rivals has the name. If that rival has lost,
the owner frees its names and makes another attempt, which spends no retry or restart.

The names are not freed on the silence itself. A program that catches the error, or that passes `get_if_exists`, means to share
the old actor, and would silently get a new one without its state.

## The cost

The task or the constructor runs once more, a second later. An old actor that is still alive after a heal has no name, and code of
the lost attempt that looks the name up finds the new one. A method of a restarted actor that takes such a name is not run again.
What an actor with restarts submits is about 25 bytes longer. An attempt's report, and a claim of a name, have one more field, and
there is one new message.

## The test

`test_a_new_start_takes_the_names_that_a_start_which_was_given_up_on_has_taken` and
`test_a_retry_that_expects_its_name_to_be_taken_finds_the_actor_of_the_last_attempt` in `tests/faults/test_second_attempts.py`.
