# Give each test a lane, and run CI's phases in turn

This replaces the lock of [ci-side-by-side](ci-side-by-side.md).

## The problem

CI refused four of nine submissions, and four full runs in a row on one machine each failed one test of about 4,100. Over thirty
test workers, each with a cluster, ran beside the compiler. Treadle reacts to load and to free memory, so each run tested something else.

## The options

- **Side by side,** at b26e5de2: 21 to 25 minutes.
- **Lanes.** Each of pytest's workers has two cores, a memory group, and network and process namespaces (`tests/lanes.py`). Tests that flood
  a machine get eight cores. Everything that compiles or installs ends before the first test that waits on a clock, but for the wheel. Its release build
  kept 30 cores idle for minutes when it was in that phase, so it has two cores of its own.
- **A lane for each test, not each worker,** was not built. A module's tests share a cluster, which would have to move between lanes.
- **Temporary files on a private tmpfs** was not built. A node spills differently there, so most tests would test the wrong thing.

## The choice

Lanes. Crowding has found real bugs, so `make test-crowded` keeps it, outside the gate. The scripts of open bugs leave the gate too, since
they protect nothing. The Python packages are locked in `packaging/locks`, and the toolchain in `rust-toolchain.toml`.

## Wrong guesses

The failure that was seen most was not caused by crowding: see [its account](bugs/a-repair-took-an-actors-memory.md).

## Measuring it again

```sh
time bash .ci/run
```
