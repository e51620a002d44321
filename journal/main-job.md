# The main job, and its target

**The problem.** A runtime can be fast at many things, and tuning for all of them at once tunes for none. We needed one
job that the people who asked for Treadle really run, that is hard for the reason Treadle exists, and whose answer can
be checked.

**The job** is `bench/shuffle.py`: 2,000 maps, 2,000 reduces, 4 million pieces of about 2 KiB, 7.6 GiB in all, written
with one future for each piece, as an analyst would write it. Piece sizes are lognormal, one in twenty is empty and ten
partitions are twenty times the rest. Every byte goes into the answer, and the script works the answer out again with
no runtime at all. The time that takes on every core is the **floor**, and all figures are multiples of it, because
absolute times on shared machines move by a third from hour to hour.

**What the alternatives make of it** (32 cores, one copy, no encryption, measured before our first commit):

| Program | Seconds | x floor |
|---|---|---|
| Ray 2.61, as written | 206, 219, 270 | 229 to 313 |
| Dask's dataframe shuffle, rewritten | 39, 40, 48 | 51 to 52 |
| Spark with Arrow batches, rewritten | 27, 27, 29 | 30 to 35 |
| Ray, shrunk by hand to 64 x 64 bundles | 4.1, 4.3, 4.3 | 4.5 to 5.2 |

In Ray's plain run the driver is the only busy process and holds 21 to 28 GiB. So the job is not about moving bytes: it
is about what one future costs its owner, four million times.

**The target** is a hundredth of Ray's time, which is under three times the floor, and so better than shrinking the job
by hand. An analyst should not have to choose between the plain program and the fast one.

**Other jobs we could have chosen.** Empty tasks a second is what runtimes publish, but no nightly job is made of them.
A terabyte sort measures disks. Both are kept as side figures (`bench/micro.py`), and `bench/neighbours.py` keeps us
from winning the main job by starving everyone else.

**The risk** is a runtime that knows this script. The workloads are frozen, and nothing in Treadle looks at the shape of
a graph: there are records, tables of inputs and stripes, and other shapes use the same three.
