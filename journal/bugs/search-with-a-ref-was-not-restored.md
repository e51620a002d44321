# A search with a ref among its parameters could not be restored

## How it showed

After an interrupt or a kill of the driver, `Tuner.restore(..., param_space=...)` failed in `fit` with `StaleReferenceError`, although it had been given new refs.

Found by a tester of placement groups.

## The cause

Each trial's last result has its old parameters. Tune reads those from its file and writes them again, and a ref of another cluster refused to be pickled.

## The fix

Tune's adapter reads such a ref as a nil one. A first attempt let it be pickled by hand, which was too little: a trial that has a checkpoint is also
sent its last result.

## The cost

None.

## The test

`test_a_search_whose_parameters_have_a_ref_is_restored_on_another_cluster`.
