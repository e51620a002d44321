# The `obj` of an `AttributeError`'s subclass is sent wrongly

## How it showed

A class that set `self.obj` to an object with a lock gave `SerializationError` in a pool and in a result. One that passed
`obj=` to the builtin's constructor arrived without it. Plain pickle carries both. Also, a subclass of `OSError` with
`errno` in its own `__slots__` arrived with another text.

Found by an independent tester of the fixes.

## The cause

Exceptions are rebuilt without their constructors, and whether `obj` came from one is guessed from the names in its code.
A builtin's slot that a subclass shadows is not sent.

## The fix

This is still open. Two rules for `obj` have been tried (`exception-that-pickle-carries-was-broken.md`), and each missed
cases. Three more were considered but not run. Sending `obj` whenever the constructor names it would make more errors
unsendable. A trial pickling has side effects on refs. Plain pickle breaks constructors that take other arguments than
they pass on.

## The cost

Such a class needs its own `__reduce__`.

## The test

`tests/known_issues/promise/attribute_errors_obj_is_sent_wrongly.py`, which does not cover the `OSError`.
