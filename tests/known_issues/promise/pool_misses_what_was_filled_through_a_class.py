# also: --inside
"""A pool's initializer fills a dict that is an attribute of a class, and the function reaches that dict by another name. It sees
the dict empty. With `--control` the function goes through the class too.

With `--inside` a library's object is in `initargs`, and a part of it that another global names is no longer the same object.
"""

import sys
from collections import UserList

from treadle.util.multiprocessing import Pool


class Tables:
    rates = dict[str, int]()


RATES = Tables.rates
HOLDER = UserList([PART := object()])


def load():
    Tables.rates["EUR"] = 2


def through_class():
    return Tables.rates


def by_alias():
    return RATES


def is_whole():
    return PART in HOLDER


is_control, is_inside = "--control" in sys.argv, "--inside" in sys.argv
start = (len, [HOLDER]) if is_inside and not is_control else (load, [])
with Pool(1, *start, ray_address="local") as pool:
    is_right = pool.apply(is_whole if is_inside else through_class if is_control else by_alias)
print("ok: the function saw the initializer's objects" if is_right else "BUG: the function saw another copy")
sys.exit(int(not is_right))
