# An assigned cached property was reset

## How it showed

A mapping's `cached_property` had been assigned 0.05, and a task saw the default, 0.2.

Found by a black-box test of values.

## The cause

Every attribute with a cached property's name was left out, so that a result's bytes would not show which had been read.

## The fix

They are sent. An enum in a result has those that came with the task, so a worker's history still stays out.

## The cost

A cached value adds to the pickle. A result that holds a captured instance, whose property an earlier task has read, is not computed again, as with any other class.

## The test

`tests/serialization/test_generated_values.py`: the tests of containers and of enums.
