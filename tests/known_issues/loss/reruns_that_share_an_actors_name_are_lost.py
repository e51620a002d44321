"""A deterministic task creates a named helper actor, uses it and kills it. The driver runs three such tasks, one after the other, so the
name is always free. The node with the results' one copy is then restarted. The three reruns start at once, two of them find the name
taken for a moment, and their results are lost for good, with all their retries unspent. That breaks C13 ("Lost results are recomputed,
except ..."): no exception covers it, and a second later the same rerun would succeed. No process is silent, so it is not the known issue
of a name that a silent attempt keeps. `--control` gives the helpers no name.

Cause: `is_a_lack` in python/treadle/_worker/lacks.py does not count ActorAlreadyExistsError (or a taken group name), so the rerun's error
goes through `Tasks::retry_or_fail` to `Tasks::fail` in owner/tasks/ending.rs, which ends the hope of computing the result.
"""

import sys
import time
import traceback

import treadle
from faultkit import Fleet

CONTROL = "--control" in sys.argv
OK = "nothing was lost"
SIZE = 500_000


@treadle.remote
class Helper:
    def echo(self, value):
        time.sleep(2)
        return value


@treadle.remote(resources={"far": 1}, copies=1)
def step(number):
    helper = (Helper if CONTROL else Helper.options(name="helper")).remote()
    try:
        return bytes([treadle.get(helper.echo.remote(number))]) * SIZE
    finally:
        treadle.kill(helper)


def problem_with(ref, expected, limit=60):
    deadline = time.monotonic() + limit
    while True:
        try:
            assert treadle.get(ref, timeout=limit) == expected
            return None
        except treadle.exceptions.ObjectLostError as error:
            if error.is_final or time.monotonic() > deadline:
                return f"the result was not computed again (is_final={error.is_final}): {str(error)[:200]}"
            time.sleep(1)


def main():
    with Fleet(cpus=2) as fleet:
        [home], [holder] = fleet.start(), fleet.start(resources='{"far": 4}')
        with treadle.init(home.address):
            results = []
            for number in range(3):
                results.append(step.remote(number))
                assert (
                    treadle.get(
                        treadle.remote(resources={"far": 1})(lambda it: len(it)).remote(results[-1]), timeout=60
                    )
                    == SIZE
                )
            fleet.restart(holder)
            return problem_with(results, [bytes([number]) * SIZE for number in range(3)])


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
