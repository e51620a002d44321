"""Waits for refs one at a time, against a loop that only copies the list each time.

    python wait_loop.py [--refs 100000] [CASE ...]

| Case | The loop |
|---|---|
| `ready` | `done, rest = wait(rest)`, on tasks that have ended. |
| `shuffled` | The same, on a list in no order. |
| `running` | The same, begun as soon as the tasks are submitted. |
| `backwards` | The same, with the newest task first, so that the ready refs are the last. |
| `refilled` | The same, with a new task appended for each of the first half that ends. |

Each case prints a line of JSON, with the CPU seconds of the waiting thread. The limit for `times_copying` is 3.
"""

import argparse
import json
import random
import time

import treadle

CASES = ["ready", "shuffled", "running", "backwards", "refilled"]


@treadle.remote
def echo(number: int, seconds: float) -> int:
    if seconds:
        time.sleep(seconds)
    return number


def copying_seconds(refs: list[treadle.ObjectRef[int]], to_append: int) -> float:
    started = time.thread_time()
    for _ in range(to_append):
        first, refs = refs[0], refs[1:]
        refs.append(first)
    while refs:
        refs = refs[1:]
    return time.thread_time() - started


def run(case: str, count: int, task_seconds: float) -> dict[str, object]:
    to_append = count // 2 if case == "refilled" else 0
    refs = [echo.remote(number, task_seconds) for number in range(count - to_append)]
    if case in ("ready", "shuffled"):
        treadle.wait(refs, num_returns=count)
    if case == "shuffled":
        random.shuffle(refs)
    if case == "backwards":
        refs.reverse()

    rest, ended, started, cpu_started = refs.copy(), [], time.perf_counter(), time.thread_time()
    while rest:
        done, rest = treadle.wait(rest, num_returns=1)
        ended += done
        if len(ended) <= to_append:
            rest.append(echo.remote(count - len(ended), task_seconds))
    seconds, cpu_seconds = time.perf_counter() - started, time.thread_time() - cpu_started
    assert sorted(treadle.get(ended)) == list(range(count))

    floor = copying_seconds(refs, to_append)
    figures = {"wall_s": seconds, "cpu_s": cpu_seconds, "copying_s": floor, "times_copying": cpu_seconds / floor}
    return {"case": case, "refs": count} | {name: round(figure, 2) for name, figure in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--refs", type=int, default=100_000)
    parser.add_argument("--task-seconds", type=float, default=0)
    args = parser.parse_args()
    treadle.init()
    for case in args.cases:
        print(json.dumps(run(case, args.refs, args.task_seconds)), flush=True)


if __name__ == "__main__":
    main()
