# Hide refs from Python's garbage collector

## The problem

The driver of the [main job](main-job.md) makes 4 million refs before any reducer can be submitted, so their cost is
serial time. `ObjectRef` is a PyO3 class of 16 bytes, a shared pointer and an index, meant to be invisible to the
garbage collector.

A test of its size failed: the Python object was 48 bytes and not 32, and the collector tracked it. PyO3 0.30 makes
every class a collected type, with no way to opt out. Each full collection then walks every ref, and making millions of
objects causes many of them.

At that point the main job's driver spent 3.4 s of CPU time, most of it in the collector.

## The options

We made 2,000 calls with `num_returns=2000`, of a task that no node could run. These are the driver's CPU seconds in
three runs each, on a 32-core machine that was heavily loaded by other work. PyO3 0.30.1 is the code before 51f4f1f.

| | Making the refs | The driver's peak |
|---|---|---|
| PyO3 0.30.1 | 4.20, 2.80, 3.02 | 235 MiB |
| PyO3 0.29 | 0.40, 0.24, 0.41 | 174 MiB |

Two other options were not measured. Untracking each ref as it is made would keep the 16 extra bytes, and each ref would
still count towards the next collection. A type that was written by hand against the C API would cost a page of unsafe
code.

## The choice

We stay on PyO3 0.29 (51f4f1f). The main job's driver then spent 0.9 s of CPU time, most of it while the maps run. The
hand-written type is the way forward if we ever need a later PyO3.

## Wrong guesses

We guessed that a class with no `__traverse__` is never tracked. A test now guards against that.

## Measuring it again

```sh
pytest -k test_encoding    # checks a ref's size, and that it is not tracked
python bench/main_job.py embedded
```
