# Frames shared their labels

## How it showed

One task sorted `np.asarray(frame.columns)` and named a frame's categories. A later task on that worker then read
another object with the wrong labels.

Found by the independent review of a92818d.

## The cause

Each process cached parsed schemas, so all frames of one schema shared their labels and their categorical dtypes. The
writer's cache, which compared them by identity, would have missed a change too.

## The fix

Both caches are gone. The labels are stored like the index, and each frame gets objects of its own.

## The cost

Every slice of a pandas frame now writes and parses its schema. On a busy machine, a slice of three columns took 27 µs to
return and 56 µs to read, where it had taken 19 and 30.

## The test

`test_frames_with_one_schema_share_no_labels_or_categories` in `tests/serialization/test_exact_tables.py`.
