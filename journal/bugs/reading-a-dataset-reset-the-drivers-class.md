# Reading a dataset reset the driver's own class

## How it showed

A script changed an attribute of its class, and read a Ray dataset of its instances. The class was then as it had been before.

Found by a black-box test of values.

## The cause

Ray Data unpickles its objects itself, and only Treadle's unpickler left the driver's classes alone.

## The fix

While a driver is connected, cloudpickle itself leaves them alone.

## The cost

In such a driver, `cloudpickle.loads` no longer restores a class of its own.

## The test

`test_a_librarys_own_unpickling_does_not_reset_the_drivers_class` in `tests/serialization/test_generated_values.py`.
