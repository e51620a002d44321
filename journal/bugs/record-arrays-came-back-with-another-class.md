# Record arrays came back with another class

## How it showed

A task returned a `numpy.recarray`, as `DataFrame.to_records` makes. What `get` gave was not an instance of that class,
and indexing it raised `TypeError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The class says that it is in `numpy.rec`, which NumPy imports only when it is first used. Cloudpickle sends a copy of any
class whose module has not been imported.

## The fix

If a class names a module that its package imports on use, the pickler imports that module first.

## The cost

None.

## The test

`test_a_record_array_has_numpys_own_class_although_its_lazy_module_was_not_imported` in
`tests/serialization/test_serializers.py`.
