# A list of self-registering classes arrived doubled

## How it showed

Fees that add themselves to a list in `__init_subclass__` were each charged twice.

Found by a black-box test of values.

## The cause

The reader derives each class again, which runs the hook on the copy of the list that the pickle also fills.

## The fix

What a hook or a metaclass changes in the objects that travelled with it is put back. Not running the hook was rejected, because it may register the class in a module that the reader has imported. An object that reduces itself, such as an `itertools.count`, is not put back, so the hook is [now lent a copy](../changed-classes.md).

An attempt to lend hooks and a pool's imports a copy of such an iterator (d4f19bd9) was undone. A black-box test of it found that an import's generator kept the copy, so one number was given out twice. By the code, a hook could keep it too.

A black-box test of this fix found that it removed a later class from a running actor's registry, and reverted another thread's globals. A hooked class now carries the names of its subclasses, and nothing is put back for any other. Only the globals that the class's functions name are put back. By the code, another thread's writes to those could still be lost, but one attempt did not show it.

## The cost

Making a class with such a hook walks the objects that the hook leads to, once in each process.

## The test

`tests/serialization/test_generated_values.py`: `test_a_class_registers_itself_once`. The iterator has `tests/fixed_issues/hook_of_a_class_advances_an_iterator_twice.py`.

In `tests/fixed_issues`: `arriving_class_rolls_back_a_threaded_actors_global.py`, `class_sent_to_an_actor_is_missing_from_its_registry.py`, `pool_splits_a_counter_that_a_generator_reads.py`.
