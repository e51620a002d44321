"""A lost result is computed again with the modules and classes that its task was submitted with."""

import importlib
import sys

import pytest

import treadle
from support import KIB, eventually
from support.fleets import connected_fleet

pytestmark = pytest.mark.treadle_only("the faults are those of Treadle's own nodes")


@pytest.mark.parametrize("submitter", ["the driver", "a task"])
def test_reruns_from_before_and_after_each_change_give_their_own_results(tmp_path, monkeypatch, request, submitter):
    class Model:
        rates = None

    @treadle.remote(resources={"work": 0.1}, copies=1)
    def make(model):
        return __import__("edited_rates").VAT, model.rates, bytes(300 * KIB)

    def submit(refs):
        return [make.remote(refs[0]) for _ in range(5)]

    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    (file := tmp_path / "edited_rates.py").write_text("VAT = None")
    module = importlib.import_module("edited_rates")
    request.addfinalizer(lambda: sys.modules.pop("edited_rates"))
    with connected_fleet(1, resources="home=1") as fleet:
        [doomed] = fleet.start(resources="work=1")
        stored, refs = [treadle.put(Model())], []
        for vat in range(3):
            file.write_text(f"VAT = {vat}")
            importlib.reload(module)
            Model.rates = [vat]
            at_home = treadle.remote(resources={"home": 0.1})(submit)
            refs += submit(stored) if submitter == "the driver" else treadle.get(at_home.remote(stored))
        file.write_text("VAT = 'not reloaded'")
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        fleet.start(resources="work=1")
        eventually(lambda: len(treadle.nodes()) == 3)
        fleet.kill(doomed)
        assert [it[:2] for it in treadle.get(refs, timeout=120)] == [(vat, [vat]) for vat in range(3) for _ in range(5)]
