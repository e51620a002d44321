# Annotations were lost or refused on newer Pythons

## How it showed

On Python 3.14 a script's class had no annotations in a task, so code that went by `get_type_hints` saw no fields. A
function whose annotations named something that was not defined could not be made remote. From 3.12, a `type` alias or a
class with `*Ts` could not be sent, and a function lost its type parameters.

Found by an independent tester of other environments, and the rest by the developer who fixed it.

## The cause

Python now evaluates annotations when they are read. Cloudpickle drops a class's unless they have been read, and reads a
function's, as `inspect.signature` does. All our tests ran on 3.11.

## The fix

Annotations are evaluated when they are sent. If that raises, the reader gets an `__annotate__` that gives what the
original gave in each format: the error, the forward references or the text. Sending the real `__annotate__` was not
built, since for a class or a method its closure is the class's whole namespace, which cannot be pickled. Type
parameters and aliases travel by value. An alias that refers to itself can be made only by the `type` statement, so the
reader runs one.

## The cost

As before 3.14, a class whose annotations cannot be pickled is refused. The type parameters of an alias that refers to
itself lose their bounds.

## The test

The last two tests of `tests/serialization/test_whole_values.py`, and
`test_a_class_keeps_its_annotations_its_name_and_its_order`.
