# Without Ray's wheel, Modin's workers lost their preloaded zygote

## How it showed

Each worker imported pandas itself, and a message asked for `treadle[ray]`. Found by running the manual's example from a fresh wheel.

## The cause

Modin is given a stand-in for `ray.data`. Its name alone made the driver ask the zygote to import the real one.

## The fix

Only a module that has a file counts.

## The cost

None.

## The test

`test_a_zygote_is_asked_for_ray_data_only_if_the_driver_has_the_real_one` in `tests/libraries/test_stand_ins.py`. Modin itself was not run again without the wheel.
