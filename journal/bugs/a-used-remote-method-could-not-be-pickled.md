# A `remote` method could not be pickled once it had been called

## How it showed

Passing `actor.method.remote` or `function.remote` to a task raised `TypeError` after the driver had called it.

Found by the independent review of a92818d.

## The cause

The first call replaces the method with the extension's template, which cannot be pickled.

## The fix

The template is wrapped in a `functools.partial` that is pickled as the method was.

## The cost

Each call passes through that wrapper, which is written in C.

## The test

`test_the_remote_method_itself_can_be_passed_as_a_callback` in `tests/serialization/test_serializers.py`.
