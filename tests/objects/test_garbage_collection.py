"""A full store makes processes run Python's cycle collector, since refs in cycles would otherwise keep it full."""

import gc
import weakref

import treadle
from support import MIB, eventually


class Cycle:
    def __init__(self, ref):
        self.ref, self.itself = ref, self


@treadle.remote(num_cpus=0)
class Litterer:
    def litter(self, borrowed=None):
        gc.disable()
        self.cycle = weakref.ref(Cycle(borrowed or treadle.put(bytes(10 * MIB))))

    def is_clean(self):
        return self.cycle() is None


def test_a_full_store_frees_the_cycles_of_owners_and_of_borrowers():
    treadle.init(num_cpus=1, object_store_memory=100 * MIB)
    owner, borrower = Litterer.remote(), Litterer.remote()
    treadle.get([owner.litter.remote(), borrower.litter.remote([treadle.put(bytes(10 * MIB))])])
    assert not any(treadle.get([owner.is_clean.remote(), borrower.is_clean.remote()]))
    filling = [treadle.put(bytes(10 * MIB)) for _ in range(10)]
    eventually(lambda: all(treadle.get([owner.is_clean.remote(), borrower.is_clean.remote()])))
    del filling
