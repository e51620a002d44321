# `by_key` refused runs of an extension type

## How it showed

A run-end-encoded column of tensors raised `ArrowNotImplementedError`.

Found by a generated test of tables.

## The cause

pyarrow can neither copy such runs nor take rows from them.

## The fix

The rows are taken from the column's buffers under the extensions' storage types. A first attempt with pyarrow's `view` gave wrong rows.

A black-box test of this fix found that an extension type inside a dictionary or a list view still raises.

## The cost

None.

## The test

`tests/shuffles/test_generated_tables.py`: `test_every_row_keeps_its_values`.
