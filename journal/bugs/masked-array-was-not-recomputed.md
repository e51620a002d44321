# A masked array that had been printed was not computed again

## How it showed

A function returned a masked array among its globals. An earlier task in that worker had printed it. When the only copy of the result
was lost, the rerun had other bytes, and the result was lost for good.

Found by a tester of the rule that a value arrives as it was sent. 0.1.0 had computed it again.

## The cause

A masked array's attributes now travel as they are, and NumPy stores the default `fill_value` only when something first reads it.

## The fix

The default is always sent as if it had not been read.

## The cost

An array that has the default for its type takes the default for the new type after `astype`, as one does that was never printed.

## The test

`test_a_masked_arrays_bytes_do_not_show_whether_its_fill_value_has_been_read`, in `tests/serialization/test_whole_values.py`.
