# The main job, and its target

## The problem

A runtime can be fast at many things, and tuning for all of them at once tunes for none. We needed one job that
Treadle's intended users really run, that is hard for the reason that Treadle exists, and whose answer can be checked.

## The options

| Benchmark | Verdict |
|---|---|
| Empty tasks a second | Runtimes publish this figure, but no nightly job is made of empty tasks. It is kept as a side figure, in `bench/micro.py`. |
| A terabyte sort | It measures disks. |
| **A shuffle with one future for each piece** | Chosen. |

We measured the shuffle on other systems before our first commit, on 32 cores, with one copy of the data and no
encryption. Each row has three runs. The *floor* is explained below.

| Program | Seconds | x floor |
|---|---|---|
| Ray 2.61, as written | 206, 219, 270 | 229 to 313 |
| Dask's dataframe shuffle, rewritten | 39, 40, 48 | 51 to 52 |
| Spark with Arrow batches, rewritten | 27, 27, 29 | 30 to 35 |
| Ray, shrunk by hand to 64 x 64 bundles | 4.1, 4.3, 4.3 | 4.5 to 5.2 |

In Ray's plain run, the driver is the only busy process, and it holds 21 to 28 GiB. So the hard part of the job is not
moving bytes. It is what one future costs the process that owns it, four million times over.

## The choice

The *main job* is `bench/shuffle.py`. It has 2,000 maps, 2,000 reduces and 4 million pieces of about 2 KiB, which is
7.6 GiB in all. It is written with one future for each piece, as an analyst would write it. Piece sizes are lognormal,
one piece in twenty is empty, and ten partitions are twenty times as large as the rest. Their reducers are the *hot
reducers*.

Every byte goes into the answer, and the script works the answer out again with no runtime at all. The time that this
takes on all cores is the *floor*. We give figures as multiples of the floor, because absolute times on shared machines
move by a third from hour to hour.

The target is a hundredth of Ray's time, which was under three times the floor, and so better than shrinking the job by
hand. An analyst should not have to choose between the plain program and the fast one.

There are two risks. A runtime could win this job by starving everyone else, so `bench/neighbours.py` sends other
analysts' small tasks meanwhile, and their p99 must stay under 250 ms. A runtime could also come to recognise this
script. So the workloads are frozen, and nothing in Treadle looks at the shape of a graph. Treadle has records, shared
input lists and stripes, and [jobs of other shapes](runs/other-shapes.md) use the same three.

## Wrong guesses

We took Ray's ratio to the floor to be the same everywhere. On the machines that we used later, Ray took 160 times the
floor, so a hundredth of its time was much harder to reach. **That target was missed:** see
[the log of the main job's speed](runs/main-job-speed.md).

## Measuring it again

```sh
python bench/main_job.py    # Treadle, in each setting
python bench/compare.py     # Treadle, Ray, Dask and Spark
```
