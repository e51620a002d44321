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
- **Lanes of one core for tests that wait.** With two cores for every test a run took 38 minutes. The Python tests held their lanes for 319 minutes and used 159 minutes of CPU, and 613 of
  them held lanes for 177 minutes and used 21. Those are listed in `tests/waiting.txt` by `tests/list_waiting.py`, and run beside the rest. All of them passed on one core, even beside a load of 200.
  A test that the list lacks only gets two cores. Letting several tests share a pair of cores would have saved more, and was not built, since they would again depend on each other.
- **Long tests first.** The last few of them once kept fourteen lanes idle for four minutes.
- **A lane for each test, not each worker,** was not built. A module's tests share a cluster, which would have to move between lanes.
- **Temporary files on a private tmpfs** was not built. A node spills differently there, so most tests would test the wrong thing.

## The choice

Lanes. Crowding has found real bugs, so `make test-crowded` keeps it, outside the gate. The scripts of open bugs leave the gate too, since
they protect nothing. The Python packages are locked in `packaging/locks`, and the toolchain in `rust-toolchain.toml`.

## Wrong guesses

The failure that was seen most was not caused by crowding: see [its account](bugs/a-repair-took-an-actors-memory.md).

A unit test of a file lock failed once in CI, when another test's child was between `fork` and `exec` and so shared the lock. The lock is now released before its file is closed.

## Measuring it again

```sh
time bash .ci/run
```
