# Calls that were made after an actor's machine had died failed

## How it showed

An actor's machine lost power. Calls made 6 to 12 s later failed as if they might have run, although the actor was restarted.

Found by a black-box test of the actors.

## The cause

Calls were sent to a suspect node, and held back only once it was given up on.

## The fix

Calls wait at their caller while the actor's node is suspect.

## The cost

A node that is wrongly suspected gets no calls until it is heard again.

## The test

`tests/fixed_issues/calls_made_after_an_actors_machine_died_fail.py`.
