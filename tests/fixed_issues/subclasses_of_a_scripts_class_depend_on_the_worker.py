# also: --control
"""`Base.__subclasses__()` of a script's class is empty in a task, until its worker has read them for another task.

Cause: a class is sent with its bases and members, which do not lead to its subclasses. With `--control` the task names them.
"""

import sys

import treadle


class Rule:
    pass


class Positive(Rule):
    def allows(self, number):
        return number > 0


NAMED = [Positive] if "--control" in sys.argv else []


@treadle.remote
def is_valid(number):
    return all(rule().allows(number) for rule in {*Rule.__subclasses__(), *NAMED})


with treadle.init(num_cpus=1, object_store_memory=128 << 20):
    try:
        first = treadle.get(is_valid.remote(-1))
    except treadle.exceptions.SerializationError as error:
        first = bool(NAMED) or "Name the subclasses" not in str(error)
    treadle.get(treadle.remote(lambda: Positive().allows(1)).remote())
    later = treadle.get(is_valid.remote(-1))
print(f"BUG: -1 is valid: {first}, and after another task: {later}" if first or later else "ok: the rule was applied")
sys.exit(int(first or later))
