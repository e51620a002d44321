# Values lost the state that pickle drops

## How it showed

A hard mask arrived soft, so an assignment to a Dask array filled cells that had to stay masked. We then sent about 80
kinds of value to a task, as an argument and as a result, and compared what each side saw. A third of them differed with
no error:

- An instance of a subclass of `ndarray`, `defaultdict`, `Counter`, `datetime`, `Decimal`, `Fraction`, `Path` or `Random` lost its attributes. One of `float64` or `Generator` lost its class too.
- An array with no mask got one. A big-endian array was swapped, unless it was contiguous and numeric.
- A `memoryview` of integers arrived as their bytes. An `OSError` lost an `errno` that had been assigned, and a `NameError` its `name`.
- A script's `Enum` lost its aliases, its flags of several bits, and whatever its `__init__` had given its members.
- A script's class lost its qualified name and the order of its members. Every field of a dataclass seemed to have a default.

Found by an independent tester of the clients, and the rest by the developer who fixed it.

## The cause

The pickles of NumPy and of the standard library, and cloudpickle's account of a class, leave those out. Ray and Dask
lose them too.

## The fix

The rule is that a value arrives as it was sent, unless its own class says how it is pickled. `instances` and `classes`
add what is missing to the library's own reduction.

Adding the `__dict__` of every object whose reduction lacks it was not built: a `__reduce__` that someone has written
may leave out a cache, a handle or a secret on purpose. So attributes are added only where the reducer is inherited from
a listed package, whose author could not have known of them. Refusing an attribute that cannot be pickled would break a
subclass whose constructor makes a lock. Such an attribute is left out, and the reader raises if the constructor has not
made it.

A name that the reader's version of a library lacks now gives a `SerializationError` with that version.

Two things are still dropped, as by `pickle`. One is an exception's `__cause__` and `__context__`, which the traceback's
text shows: sending them would make the error depend on every class in its chain. The other is the attributes of a
subclass of a type in a package that is not listed.

## The cost

An attribute that used to be dropped now travels, however large it is. A cached property does not.

These are microseconds to pickle an argument, as the best of several alternating runs on a busy machine. The first version looked
through the bases of every instance, and took twice as long for the first row.

| Value | Before | After |
|---|---|---|
| 20 instances of an importable subclass | 31 | 35 |
| 20 of NumPy's scalars | 51 | 61 |
| A dataclass of the script | 96 | 114 |

## The test

`tests/serialization/test_whole_values.py`.
