# Reading a result reset the script's own class

## How it showed

After `pool.map` had returned instances of a script's class, that class's methods appended to a hidden copy of a global
list, and ignored changes to other globals. Any `get` of such an instance did the same.

Found by an independent tester of the clients.

## The cause

Cloudpickle recognises a class that comes back, and assigns every member of the pickled copy to it.

## The fix

In a driver, Treadle's unpickler sets the members only of a class that was made from a pickle (`class_copies.py`). To
know which those are, it wraps one function of cloudpickle. [The first fix had two faults](keeping-a-class-left-others-stale.md).

## The cost

A change that a task makes to a class no longer reaches the driver that defined the class. It does not for a class in a
module either.

## The test

`test_a_class_that_comes_back_stays_as_its_own_process_has_it` in `tests/serialization/test_serializers.py`.
