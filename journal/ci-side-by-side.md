# Run CI's stages side by side, and check counts instead of times

> [lanes.md](lanes.md) replaced the lock. The counts remain.

## The problem

CI took 28 minutes, so nobody ran it between the steps of a redesign. And the pandas job had nearly doubled with every test green, because
tests may not time anything.

## The options

The Python tests add up to about 9,000 s, of which 5,200 are fault tests that wait for real clocks. With 28 at once, on 32 cores that other work kept at a load of
40 to 50, they all passed in 6.6 minutes and used 46 minutes of CPU. That is one run. So the old limit of 12 at once was the cost, and not the tests.

- **Shorter clocks for tests** would test other durations than the ones that ship. We did not try it.
- **Fixed phases** leave cores idle at the end of each.
- **One lock.** Every stage holds it shared, and those that flood the machine hold it alone. Stages that only compute run at the lowest priority. `make -j` does the rest.

For cost, we count what each piece of a small shuffle causes: calls that move data or open files, under `strace`; the bytes that those calls copy; and a
worker's Python calls outside the task's own code. In two runs on a busy machine the bytes agreed within 0.2%, the Python calls exactly, and the system calls within 9%.
At 0.1.0 a piece cost 0.5 Python calls as bytes, 0.7 as Arrow, 31 as Polars and 329 as pandas. Calls that wait or wake are left out, since they follow the load. Copies in user space
and calls from Rust into compiled libraries are not seen.

## The choice

The lock, with 18 tests at once on 32 cores, and limits on the counts in `tests/scale/test_counts.py`. `make -j test-quick` leaves out the fault tests and the seeds.

## Wrong guesses

We expected timed tests to fail first. What failed was a restart: its node's old port, which the kernel had chosen, had meanwhile gone to another test.
A fleet now takes its ports from below the kernel's range.

## Measuring it again

```sh
time bash .ci/run
python bench/counts.py
```
