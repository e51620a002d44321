"""A pool's initializer fills a dict that is an attribute of a class, and the function reaches that dict by another name. It sees
the dict empty. With `--control` the function goes through the class too.
"""

import sys

from treadle.util.multiprocessing import Pool


class Tables:
    rates = dict[str, int]()


RATES = Tables.rates


def load():
    Tables.rates["EUR"] = 2


def through_class():
    return Tables.rates


def by_alias():
    return RATES


with Pool(1, load, ray_address="local") as pool:
    rates = pool.apply(through_class if "--control" in sys.argv else by_alias)
print("ok: the function saw what the initializer set" if rates else "BUG: the function saw an empty dict")
sys.exit(int(not rates))
