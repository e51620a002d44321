# A wide call's refs broke code that rebuilds a container

## How it showed

`dataclasses.asdict` of a field with 3,001 refs gave an object that failed when it was used. The sequence's iterator could not be pickled, and `refs + other` took any iterable.

Found by a tester of the fixes.

## The cause

Such code calls `type(value)(items)`, and the class took the items for its lazy source. `UserList` adds more kinds of operand than a list does.

## The fix

Given anything but a lazy source, the class makes a real list. `+` is a real list's, and an iterator is pickled as one over the refs that are left.

## The cost

None.

## The test

`test_the_sequence_does_what_a_list_of_its_refs_does`.
