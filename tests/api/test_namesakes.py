"""A sent module is refused only if the driver has imported other code under its name."""

import colorsys
import os
import subprocess
import sys
from importlib.machinery import EXTENSION_SUFFIXES

import pytest

import treadle
from treadle.exceptions import RuntimeEnvSetupError

pytestmark = pytest.mark.treadle_only("Ray runs whichever module it finds")

RATE = "def rate(): return 2\n"
MODULES = {
    "alias": "import sys, prices; sys.modules[__name__] = prices",
    "proxy": RATE
    + "import sys, weakref; kept = sys.modules[__name__]; sys.modules[__name__] = weakref.proxy(kept); sys.kept = kept",
    "compiled": RATE + f"__file__ = __file__.removesuffix('.py') + '{EXTENSION_SUFFIXES[0]}'",
}


@pytest.fixture
def rate_after(shared_cluster, tmp_path):
    def run(files, steps):
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            (tmp_path / name).write_text(text)
        program = f"""if True:
            import os, sys
            from treadle import exceptions, get, init, remote
            {steps}
            try:
                print(get(remote(lambda: __import__("rates").rate()).remote()))
            except exceptions.RuntimeEnvSetupError as error:
                print("refused" if "has imported rates" in str(error) else error)
        """
        variables = os.environ | {"TREADLE_ADDRESS": shared_cluster.address}
        return subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env=variables, text=True).strip()

    return run


@pytest.mark.parametrize(("change", "expected"), [("", "2"), ("\nchanged = True", "refused")], ids=["equal", "other"])
@pytest.mark.parametrize("kind", MODULES)
def test_a_module_is_compared_by_its_own_source(kind, change, expected, rate_after):
    files = {"prices.py": RATE, "rates.py": MODULES[kind], "sent/rates.py": MODULES[kind] + change}
    compiles = f"open('rates{EXTENSION_SUFFIXES[0]}', 'w').close(); " if kind == "compiled" else ""
    steps = f"import rates; {compiles}init(runtime_env=dict(py_modules=['sent/rates.py', 'prices.py']))"
    assert rate_after(files, steps) == expected


@pytest.mark.parametrize(("order", "expected"), [(1, "2"), (-1, "refused")], ids=["before init", "after init"])
def test_a_task_does_not_take_the_top_module_for_that_of_a_subfolder(order, expected, rate_after):
    steps = ["sys.path.insert(0, os.path.abspath('eu')); import rates", "init(runtime_env={'working_dir': '.'})"]
    assert rate_after({"rates.py": "def rate(): return 1", "eu/rates.py": RATE}, "; ".join(steps[::order])) == expected


def test_a_function_that_was_called_before_the_drivers_import_gets_the_drivers_module(rate_after):
    steps = (
        "init(runtime_env=dict(py_modules=['sent/rates.py'])); rate = remote(lambda: __import__('rates').rate()); "
        "actor = remote(type('A', (), {'rate': lambda _: __import__('rates').rate()})).remote(); "
        "both = lambda: print(*get([rate.remote(), actor.rate.remote()])); both(); import rates; both()"
    )
    files = {"rates.py": RATE, "sent/rates.py": "def rate(): return 1"}
    assert rate_after(files, steps).splitlines() == ["1 1", "2 2", "refused"]


def test_a_proxy_whose_folder_has_left_the_path_is_not_taken_for_the_sent_module(rate_after):
    steps = (
        "sys.path.insert(0, 'eu'); import rates; del sys.path[0]; init(runtime_env=dict(py_modules=['sent/rates.py']))"
    )
    assert rate_after({"eu/rates.py": MODULES["proxy"], "sent/rates.py": "def rate(): return 1"}, steps) == "refused"


def test_a_namesake_of_a_standard_module_is_refused_unless_a_task_sends_it(shared_cluster, tmp_path):
    (tmp_path / "colorsys.py").write_text("ONE_THIRD = 0")
    third, sent = treadle.remote(lambda: colorsys.ONE_THIRD), {"py_modules": [tmp_path / "colorsys.py"]}
    with treadle.init(shared_cluster.address, runtime_env=sent), pytest.raises(RuntimeEnvSetupError, match="colorsys"):
        treadle.get(third.remote())
    with treadle.init(shared_cluster.address):
        assert treadle.get(third.options(runtime_env=sent).remote()) == 0


def test_a_function_that_was_called_before_the_driver_imported_a_compiled_namesake_is_refused(rate_after):
    steps = (
        "import py_compile; py_compile.compile('eu/rates.py', 'rates.pyc'); "
        "init(runtime_env=dict(py_modules=['sent/rates.py'])); rate = remote(lambda: __import__('rates').rate()); "
        "print(get(rate.remote())); import rates; print(type(rate.remote().future().exception()).__name__)"
    )
    first, second, _ = rate_after({"eu/rates.py": RATE, "sent/rates.py": "def rate(): return 1"}, steps).splitlines()
    assert first == "1" and "RuntimeEnvSetupError" in second
