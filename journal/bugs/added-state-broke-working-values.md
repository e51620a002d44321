# The state that values now keep broke three that had worked

## How it showed

Several results of one task could not be unpickled at all, if their class had a member such as a `Counter`'s subclass with a lock.
An `Enum` whose members have a lock was refused, and so was a `memoryview` of a `ctypes` array.

Found by a tester of the rule that a value arrives as it was sent.

## The cause

A value that cannot be pickled is tried again without its optional parts. The pickler that writes a class once for several results
forgets nothing, so its second try followed the remains of its first. A member's attributes were not among the optional parts. And
`ctypes` names the machine's own byte order, which `memoryview.cast` does not accept.

## The fix

That pickler makes no second try, and each result's own pickler does. An `Enum` leaves out the attributes that cannot be pickled, and
reading one raises `AttributeError`. The machine's own byte order is dropped from a view's format, if the items keep their size.

## The cost

Such a class is pickled for each result.

## The test

Three tests in `tests/serialization/test_whole_values.py`: those of a part that is left out, of an `Enum` without some attributes, and
of a `memoryview`.
