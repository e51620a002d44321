# Blocks of unlike types in Ray Data's shuffles

## The problem

A key was int64 in two blocks and double in two. With 96 MB on one node, `groupby` gave six groups for three, and Ray gave three. Data promotes types only within one
map, and b26e5de2 [divided a node's map](rays-libraries.md) among its CPUs. The same division made a column that is all null in some blocks raise `ArrowInvalid`.

## The division

| Option | Outcome |
|---|---|
| Divide only blocks of equal schemas | Not built. The driver does not know them: Data gives every bundle the first one's schema. Divided maps also end in any order, which reorders a group's rows and rounds its sums otherwise. |
| **Do not divide** | Chosen. A user who wants more maps has Data's own `shuffle_input_batch_bytes`. |

Seconds for 256 MiB in 32 blocks on one node of four CPUs, twice each. The machine's load was about 90, so only large gaps mean anything.

| | `sort` | `groupby` |
|---|---|---|
| Divided | 4.4, 5.6 | 5.0, 7.2 |
| Whole | 6.3, 5.8 | 2.0, 1.8 |
| Whole, with batches of 64 MiB | 4.0, 2.9 | 2.1, 1.8 |

A block that the driver has put also has a copy on another node, unlike in Ray. Data batches blocks by the first node that is listed, which was the one with the lowest id.
So on three nodes such blocks went to different maps by chance, and that `ArrowInvalid` came back. The caller's own node is now listed first.

## Where Ray splits a group itself

It does so across maps, and within one map for `map_groups`, which hashes each block alone. Under Polars 2.2, integers of different widths hash alike unless they are negative.
A null hashes by its type if the key has several columns. Floats, and times in different units, never agree.

| Option | Outcome |
|---|---|
| Hash every key in one canonical type | Not built. It moves the rows of sound shuffles, and each type that it overlooks splits in silence. |
| Refuse any two types | Not built. It refuses int32 beside int64, and a block of nulls, which Ray gets right. |
| **Each map reports a few of its keys, and the driver checks that promoting them leaves their hashes as they are** | Chosen. A shuffle that passes is unchanged. |

A join hashes each side in its own types too, so int32 against int64 lost every negative key, here and on Ray. The two sides are now checked against each other.
Only keys that can match count, since a foreign key of -1 beside positive ids does no harm.

## The other adapters

`check/ray_libraries/test_unlike_blocks.py` runs Ray Data, Daft, Dask and Modin on generated blocks, on their own engines and on one and three nodes.

The adapters of Daft, Dask and Modin showed no difference on 30 seeds. One apparent difference was Modin's own: its sort raises by chance if a column is categorical in only some
blocks, in 28 runs of 60 on its Python engine and 26 of 60 here. That query now has plain strings. The comparison takes minutes, so CI runs only two short cases in `test_data.py`.
