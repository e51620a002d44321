# The driver's warning filters broke scikit-learn in Dask's tasks

## How it showed

After `warnings.filterwarnings("ignore", message="lbfgs", category=ConvergenceWarning)` in the driver, fitting a forest in
a Dask task failed with "category must be a class".

Found by a tester of the settings that travel with a graph. It had worked in 0.1.0.

## The cause

A filter's class is matched by name, so that no worker imports its module, and the stand-in was no class. scikit-learn gives every
filter to `filterwarnings` again in each of its jobs.

## The fix

The stand-in is a subclass of `Warning` whose metaclass matches by name. It can be pickled again, for a library's own processes.

## The cost

None.

## The test

`test_a_task_can_pass_the_drivers_warning_filters_on`, in `tests/libraries/test_dask.py`.
