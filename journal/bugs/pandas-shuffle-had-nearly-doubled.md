# The pandas shuffle had nearly doubled

## How it showed

`bench/tables.py --frames pandas` took 61 s, where a92818d took 33.

Found by an independent review of 0.1.0.

## The cause

Two fixes each added work to every piece. e6005624 removed both caches of schemas, because [frames shared their
labels](frames-shared-their-labels.md), and stored the labels as a column. e9d3c009 gave the schema's pickler
[a call in Python for each object](frame-with-dates-was-not-recomputed.md). The range of rows was in the schema, so no two were equal.
Each fix recorded its own cost, but nothing counted their sum. This was read from the history, and not bisected.

## The fix

The range is an item, and labels that are Arrow's strings are part of the schema. [A run of frames](../tables-in-groups.md) writes its
schema once. The writer keeps nothing between calls. The reader keeps parsed schemas, and gives each frame its own indexes and categories.
A worker's time for each piece fell from 214 µs to 103, of which 85 are the job's own.

## The cost

Frames that were read with the same string labels have indexes that pandas takes for views of one another, as those of copies are. Frames
that were built apart, or are yielded one by one, still write a schema each.

## The test

`tests/scale/test_counts.py` allows 65 Python calls for each piece, where it allowed 380.
`test_changing_one_pandas_frame_changes_no_other` in `tests/serialization/test_table_groups.py` guards the earlier fix.
