"""A task runs the code that its driver had in its own modules when the task was submitted."""

import importlib
import os
import subprocess
import sys
import textwrap

import pytest

import treadle
from support import eventually

pytestmark = pytest.mark.treadle_only("In Ray a worker runs whichever text it has read")

PRELUDE = """
import importlib, os, sys, time
from pathlib import Path
sys.dont_write_bytecode = True

def write(name, text):
    Path(name.replace(".", "/") + ".py").write_text(text + "\\n")
    importlib.invalidate_caches()

def set_vat(vat):
    write("rates", f"VAT = {vat}\\ndef vat(): return VAT")

def start():
    global treadle
    import treadle
    treadle.init(runtime_env={"working_dir": "."} if "sent" in sys.argv else None)

def refusal(ref):
    try:
        found = treadle.get(ref)
    except (treadle.exceptions.RuntimeEnvSetupError, treadle.exceptions.UnsupportedError) as error:
        return str(error)
    sys.exit(f"got {found}")

def wait_for(file):
    while not file.exists():
        time.sleep(0.01)

def everywhere(function):
    '''Returns what the workers that there are give, and what new ones on each node do.'''
    old, new = treadle.remote(num_cpus=0.25)(function), treadle.remote(max_calls=1)(function)
    refs = [old.remote() for _ in range(6)]
    refs += [new.options(resources={node: 0.01}).remote() for node in "aabb"]
    return set(treadle.get(refs))
"""


@pytest.fixture(params=["in place", "sent"])
def run(request, shared_cluster, tmp_path):
    def run(program):
        variables = os.environ | {"TREADLE_ADDRESS": shared_cluster.address}
        command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program), request.param]
        ended = subprocess.run(command, cwd=tmp_path, env=variables, capture_output=True, text=True, check=False)
        assert ended.returncode == 0, ended.stdout + ended.stderr

    return run


def test_tasks_follow_each_reload(run):
    run("""
        set_vat(19); import rates; start()
        called_before = treadle.remote(lambda: rates.vat()).remote
        for vat in (19, 7, 19, 5):
            set_vat(vat); importlib.reload(rates)
            assert everywhere(lambda: rates.vat()) == {treadle.get(called_before())} == {vat}
    """)


@pytest.mark.parametrize("edit", ["set_vat(7)", "write('rates', 'def vat(')"], ids=["other", "unfinished"])
@pytest.mark.parametrize("steps", ["{edit}; start()", "start(); {edit}", "start(); everywhere(vat); {edit}"])
def test_an_edit_that_is_not_reloaded_changes_nothing(run, steps, edit):
    run(f"""
        import treadle
        set_vat(19); import rates
        def vat(): return __import__("rates").vat()
        {steps.format(edit=edit)}
        assert everywhere(vat) == {{19}}
    """)


def test_a_reload_that_reads_an_outdated_pyc_file_gives_tasks_that_code_too(run):
    run("""
        sys.dont_write_bytecode = False
        set_vat(1); os.utime("rates.py", (9, 9)); import rates; start()
        set_vat(2); os.utime("rates.py", (9, 9)); importlib.reload(rates)
        assert everywhere(lambda: rates.vat()) == {rates.vat()} == {1}
    """)


def test_a_waiting_task_its_retry_and_its_subtasks_keep_the_code_of_their_submission(run):
    run("""
        set_vat(19); import rates; start()
        go, crashed = Path("go").absolute(), Path("crashed").absolute()

        @treadle.remote(num_cpus=0)
        def gate():
            while not go.exists():
                time.sleep(0.01)

        @treadle.remote
        def parent(_):
            if not crashed.exists():
                crashed.touch()
                os._exit(1)
            return rates.vat(), treadle.get(treadle.remote(lambda: rates.vat()).remote())

        early = parent.remote(gate.remote())
        set_vat(7); importlib.reload(rates)
        assert everywhere(lambda: rates.vat()) == {7}
        go.touch()
        assert treadle.get([early, parent.remote(None)]) == [(19, 19), (7, 7)]
    """)


@pytest.mark.parametrize("again", ["importlib.reload(rates)", "del sys.modules['rates']; import rates"])
@pytest.mark.parametrize("first", ["rates", "helper"])
def test_a_helper_keeps_what_it_took_until_it_is_reloaded_too(run, first, again):
    run(f"""
        write("rates", "VAT = 19\\ndef name(): return 'old'")
        write("helper", "import rates\\nfrom rates import VAT, name\\ndef all(): return VAT, name(), rates.VAT")
        import helper, rates; start()
        def seen(): return __import__({first!r}) and (__import__("helper").all(), __import__("rates").VAT)
        for vat in (7, 8):
            write("rates", f"VAT = {{vat}}\\ndef name(): return 'new'"); {again}
            assert everywhere(seen) == {{seen()}} and seen()[0][:2] == (19, "old")
        importlib.reload(helper)
        assert everywhere(seen) == {{seen()}} == {{((8, "new", 8), 8)}}
    """)


def test_a_function_that_the_script_took_before_a_reload_stays_as_it_is(run):
    run("""
        write("rates", "def vat(): return 19"); from rates import vat; start()
        task = treadle.remote(lambda: vat())
        assert treadle.get(task.remote()) == 19
        write("rates", "def vat(): return 7"); importlib.reload(sys.modules["rates"])
        assert treadle.get(task.remote()) == vat() == 19
        from rates import vat
        assert everywhere(lambda: vat()) == {7}
    """)


def test_a_module_inside_a_package_is_followed(run):
    run("""
        os.mkdir("shop"); write("shop.__init__", "from . import rates"); write("shop.rates", "VAT = 19")
        import shop; start()
        assert everywhere(lambda: shop.rates.VAT) == {19}
        write("shop.rates", "VAT = 7"); importlib.reload(shop.rates)
        assert everywhere(lambda: shop.rates.VAT) == {7}
    """)


def test_a_failed_reload_does_not_outlast_the_next(run):
    run("""
        import contextlib
        set_vat(19); write("helper", "from rates import vat"); import helper, rates; start()
        write("rates", "VAT = 1 / 0")
        with contextlib.suppress(ZeroDivisionError): importlib.reload(rates)
        importlib.reload(helper); set_vat(7); importlib.reload(rates)
        assert everywhere(lambda: (helper.vat(), rates.vat())) == {(7, 7)}
    """)


@pytest.mark.parametrize("concurrency", [1, 2])
def test_an_actor_keeps_its_state_and_follows_reloads_even_after_a_restart(run, concurrency):
    run(f"""
        set_vat(19); import rates; start()

        @treadle.remote(max_restarts=1, max_task_retries=1, max_concurrency={concurrency})
        class Till:
            def __init__(self): self.first = rates.vat()
            def vats(self): return self.first, rates.vat(), treadle.get(treadle.remote(lambda: rates.vat()).remote())

        till = Till.remote()
        assert treadle.get(till.vats.remote()) == (19, 19, 19)
        set_vat(7)
        assert treadle.get([till.vats.remote(), Till.remote().vats.remote()]) == [(19, 19, 19)] * 2
        importlib.reload(rates)
        assert treadle.get([till.vats.remote(), Till.remote().vats.remote()]) == [(19, 7, 7), (7, 7, 7)]
        treadle.kill(till, no_restart=False)
        assert treadle.get(till.vats.remote()) == (19, 7, 7)
    """)


@pytest.mark.parametrize("module", ["rates", "helper"])
def test_a_module_that_only_tasks_import_is_refused_once_it_is_edited(run, module):
    run(f"""
        set_vat(19); write("helper", "from rates import VAT"); write("other", "VAT = 1"); start()
        vat = treadle.remote(resources={{"a": 1}})(lambda name: __import__(name).VAT)
        assert treadle.get([vat.remote(it) for it in ("{module}", "other")]) == [19, 1]
        set_vat(19); time.sleep(0.1)
        assert treadle.get(vat.remote("{module}")) == 19
        set_vat(7); time.sleep(0.5)
        assert treadle.get(vat.remote("other")) == 1
        try:
            assert treadle.get(vat.remote("{module}")) == 19 and "sent" in sys.argv
        except treadle.exceptions.RuntimeEnvSetupError as error:
            assert "Import it in the driver" in str(error) and "sent" not in sys.argv
        set_vat(5); import rates
        assert everywhere(lambda: __import__("{module}").VAT) == {{5}}
    """)


@pytest.mark.parametrize("again", ["importlib.reload(rates)", "del sys.modules['rates']; import rates"])
def test_tasks_may_reload_a_module_that_only_they_import(run, again):
    run(f"""
        set_vat(19); start()
        def vat():
            import rates; {again}
            return rates.VAT
        assert everywhere(vat) == {{19}}
        set_vat(7); time.sleep(0.1)
        assert everywhere(vat) == {{19 if "sent" in sys.argv else 7}}
    """)


def test_an_import_keeps_the_workers(run):
    run("""
        set_vat(19); write("other", ""); import rates; start()
        time.sleep(0.05)
        pid = treadle.remote(resources={"a": 0.01})(lambda: rates and os.getpid())
        before = treadle.get(pid.remote())
        import other
        assert treadle.get(pid.remote()) == before
    """)


def test_a_reload_of_the_same_code_reads_its_data_again(run):
    run("""
        data = Path("rate.txt").absolute(); data.write_text("19")
        write("rates", f"VAT = int(open({str(data)!r}).read())"); import rates; start()
        for vat in (19, 7, 5):
            data.write_text(str(vat)); importlib.reload(rates)
            assert everywhere(lambda: rates.VAT) == {vat}
    """)


@pytest.mark.parametrize("kind", ["", "async "], ids=["threaded", "async"])
def test_a_reload_waits_for_an_actors_running_calls_or_is_refused(run, kind):
    pause = "await asyncio.sleep" if kind else "time.sleep"
    run(f"""
        import asyncio
        set_vat(19); import rates; start()
        began, go = Path("began").absolute(), Path("go").absolute()

        @treadle.remote(max_concurrency=2)
        class Till:
            {kind}def vat(self, seconds=0):
                began.touch()
                until = time.monotonic() + seconds
                while time.monotonic() < until and not go.exists():
                    {pause}(0.01)
                return rates.VAT

        tills = Till.remote(), Till.remote()
        earlier = []
        for till, seconds in zip(tills, (600, 1)):
            earlier.append(till.vat.remote(seconds))
            while not began.exists():
                time.sleep(0.01)
            began.unlink()
        set_vat(7); importlib.reload(rates)
        assert treadle.get([tills[1].vat.remote(), earlier[1]]) == [7, 19]
        for _ in range(2):
            try:
                sys.exit(str(treadle.get(tills[0].vat.remote())))
            except treadle.exceptions.UnsupportedError as error:
                assert "Call again" in str(error)
        go.touch()
        assert treadle.get(earlier[0]) == 19
        assert treadle.get(tills[0].vat.remote()) == 7
    """)


@pytest.mark.parametrize("edit", ["set_vat(7)", "write('rates', 'VAT = 19\\ndef vat(): return 7')"])
def test_a_module_that_was_edited_before_treadle_was_imported_is_refused_until_it_is_reloaded(run, edit):
    run(f"""
        set_vat(19); import rates; {edit}; start()
        try:
            sys.exit(str(everywhere(lambda: rates.vat())))
        except treadle.exceptions.RuntimeEnvSetupError as error:
            assert "importlib.reload(rates)" in str(error)
        importlib.reload(rates)
        assert everywhere(lambda: rates.vat()) == {{7}}
    """)


def test_a_task_may_still_choose_other_code(run):
    run("""
        os.mkdir("eu"); write("eu.rates", "VAT = 21"); set_vat(19); import rates; start()
        set_vat(7); importlib.reload(rates)
        eu = os.path.abspath("eu")
        vat = treadle.remote(max_calls=1)(lambda folder: sys.path.insert(0, folder) or __import__("rates").VAT)
        assert treadle.get(vat.remote(eu)) == 21
        assert treadle.get(vat.options(runtime_env={"working_dir": eu}).remote("none")) == 21
    """)


@pytest.mark.parametrize("extra", ["", "\\nlen('')"], ids=["patched", "reloaded"])
@pytest.mark.parametrize("order", ["cell(autoreload); start()", "start(); cell(autoreload)"])
def test_tasks_follow_ipythons_autoreload(run, order, extra):
    run(f"""
        from IPython import InteractiveShell
        def cell(text): InteractiveShell.instance().run_cell(text).raise_error()
        def edit(vat, extra):
            text = "LOW = N\\ndef vat(): return N\\nclass Tax:\\n  def vat(self): return N"
            write("rates", text.replace("N", str(vat)) + extra)
            os.utime("rates.py", (time.time() + vat,) * 2)
        os.environ["IPYTHONDIR"] = os.path.abspath("ipython")
        edit(1, ""); write("helper", "from rates import Tax, vat\\nTAX = Tax()")
        autoreload = "%load_ext autoreload\\n%autoreload 2"
        {order}
        import helper, rates
        def seen(): return rates.LOW, rates.vat(), helper.vat(), helper.TAX.vat()
        cell("pass")
        for vat in (7, 19):
            edit(vat, "{extra}" * vat); cell("pass")
            assert everywhere(seen) == {{seen()}} == {{(vat,) * 4}}
    """)


def test_a_helper_keeps_what_it_took_from_a_module_that_it_was_the_first_to_import(run):
    run("""
        import treadle
        set_vat(19); write("helper", "from rates import VAT"); import helper, rates; start()
        set_vat(7); importlib.reload(rates)
        assert everywhere(lambda: (helper.VAT, rates.VAT)) == {(helper.VAT, rates.VAT)} == {(19, 7)}
    """)


def test_modules_that_are_dropped_and_imported_again_are_followed(run):
    run("""
        set_vat(19); write("helper", "from rates import VAT"); import helper; start()
        for vat in (7, 5):
            set_vat(vat); del sys.modules["helper"], sys.modules["rates"]; import helper
            assert everywhere(lambda: helper.VAT) == {helper.VAT} == {vat}
    """)


@pytest.mark.parametrize("first", ["a", "b"])
def test_modules_that_import_each_other_are_followed(run, first):
    run(f"""
        write("a", "A = 1; import b"); write("b", "B = 1; from a import A"); import a, b; start()
        def look():
            import {first}, a, b
            return a.A, a.B, b.A, b.B
        for n in (2, 3):
            write("a", f"A = {{n}}; from b import B"); importlib.reload(a)
            write("b", f"B = {{n}}; from a import A"); importlib.reload(b)
            assert everywhere(look) == {{look()}} == {{(n, n - 1, n, n)}}
    """)


def test_a_task_that_loads_another_file_under_a_modules_name_has_that_file(run):
    run("""
        import importlib.util
        write("one", "RATE = 1"); write("two", "RATE = 2"); start()
        def load(file):
            spec = importlib.util.spec_from_file_location("config", os.path.abspath(file))
            module = sys.modules["config"] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(module)
            return module.RATE
        assert load("one.py") == 1
        assert everywhere(lambda: (load("two.py"), load("one.py"))) == {(2, 1)}
    """)


def test_a_task_may_put_first_a_folder_that_is_on_the_path_already(run):
    run("""
        for folder, rate in (("one", 1), ("two", 2)):
            os.mkdir(folder); write(f"{folder}.model", f"RATE = {rate}"); sys.path.append(os.path.abspath(folder))
        import model; start()
        def load():
            sys.path.insert(0, os.path.abspath("two"))
            return __import__("model").RATE
        assert everywhere(load) == {2}
    """)


def test_threads_that_import_together_end_with_the_present_code(run):
    run("""
        from concurrent.futures import ThreadPoolExecutor
        set_vat(19); write("quick", "import time; from rates import VAT; time.sleep(0.2)")
        write("slow", "import time; time.sleep(0.4)"); import quick, slow, rates; start()
        set_vat(7); importlib.reload(rates)
        def look():
            with ThreadPoolExecutor() as threads:
                threads.submit(__import__, "quick"); time.sleep(0.1); threads.submit(__import__, "slow")
            return __import__("quick").VAT, __import__("rates").VAT
        assert everywhere(look) == {(19, 7)}
    """)


@pytest.mark.parametrize("kind", ["", "async "], ids=["threaded", "async"])
def test_a_running_call_and_its_subtask_import_what_it_was_submitted_with(run, kind):
    pause = "await asyncio.sleep" if kind else "time.sleep"
    run(f"""
        import asyncio
        set_vat(19); import rates; start()
        go = Path("go").absolute()

        @treadle.remote(max_concurrency=2)
        class Till:
            def ping(self): return 1
            {kind}def vat(self):
                while not go.exists():
                    {pause}(0.01)
                return treadle.remote(lambda: __import__("rates").VAT).remote(), __import__("rates").VAT

        till = Till.remote()
        earlier = till.vat.remote()
        set_vat(7); importlib.reload(rates)
        assert treadle.get(till.ping.remote()) == 1
        go.touch()
        for ref, vat in ((earlier, 19), (None, 7)):
            subtask, own = treadle.get(ref or till.vat.remote())
            assert treadle.get(subtask) == own == vat
    """)


def test_a_later_call_may_not_import_what_a_running_call_would_see(run):
    run("""
        import asyncio
        set_vat(19); import rates; start()
        go = Path("go").absolute()

        @treadle.remote
        class Till:
            async def vat(self, waits):
                while waits and not go.exists():
                    await asyncio.sleep(0.01)
                return __import__("rates").VAT

        till = Till.remote()
        earlier = till.vat.remote(True)
        set_vat(7); importlib.reload(rates)
        assert "Call again" in refusal(till.vat.remote(False))
        go.touch()
        assert treadle.get(earlier) == 19
        assert treadle.get(till.vat.remote(False)) == 7
    """)


def test_an_actor_that_imports_a_helper_after_a_reload_has_what_the_helper_took(run):
    run("""
        set_vat(19); write("helper", "from rates import VAT"); import rates, helper; start()

        @treadle.remote
        class Till:
            def vat(self, name): return __import__(name).VAT

        till = Till.remote()
        assert treadle.get(till.vat.remote("rates")) == 19
        set_vat(7); importlib.reload(rates)
        assert treadle.get([till.vat.remote(it) for it in ("rates", "helper", "rates")]) == [7, 19, 7]
    """)


@pytest.mark.parametrize("again", ["rates = importlib.reload(rates)", "forget(); import rates"])
def test_a_task_that_rewrites_a_module_has_its_own_code_and_the_next_has_the_drivers(run, again):
    run(f"""
        set_vat(19); import rates; start()
        def forget(): del sys.modules["rates"]
        def rewrite():
            import rates
            Path(rates.__file__).write_text("VAT = 7"); {again}
            return rates.VAT
        on_a = treadle.remote(resources={{"a": 1}})
        assert treadle.get(on_a(rewrite).remote()) == 7
        assert treadle.get(on_a(lambda: __import__("rates").VAT).remote()) == 19
    """)


def test_a_task_that_drops_a_rewritten_module_which_its_worker_lacks_is_refused(run):
    run("""
        set_vat(19); write("tools", "import sys\\ndef forget(name): sys.modules.pop(name, None)"); import rates, tools
        start()
        def rewrite():
            Path(importlib.util.find_spec("rates").origin).write_text("VAT = 7")
            tools.forget("rates")
            return __import__("rates").VAT
        on_a = treadle.remote(resources={"a": 1})
        assert "importlib.reload(rates)" in refusal(on_a(rewrite).remote())
        assert treadle.get(on_a(lambda: importlib.reload(__import__("rates")).VAT).remote()) == 7
    """)


@pytest.mark.parametrize("again", ["rates = importlib.reload(rates)", "del sys.modules['rates']; import rates"])
def test_a_task_that_imports_anew_what_it_has_not_rewritten_has_the_drivers_reload(run, again):
    run(f"""
        set_vat(19); import rates; start()
        set_vat(7); importlib.reload(rates)
        def vat():
            import rates; {again}
            return rates.VAT
        assert everywhere(vat) == {{7}}
    """)


def test_a_thread_waits_while_another_runs_the_older_versions_of_a_module(run):
    run("""
        from concurrent.futures import ThreadPoolExecutor
        set_vat(19); write("helper", "import time; from rates import VAT; time.sleep(0.3)")
        import helper, rates; start()
        set_vat(7); importlib.reload(rates)
        def look():
            with ThreadPoolExecutor() as threads:
                taken = threads.submit(lambda: __import__("helper").VAT)
                time.sleep(0.1)
                return __import__("rates").vat(), taken.result()
        assert everywhere(look) == {(7, 19)}
    """)


BESIDE_A_THREAD = """
        from concurrent.futures import ThreadPoolExecutor
        @treadle.remote(max_calls=1)
        def look(name, first="rates"):
            __import__(first)
            with ThreadPoolExecutor() as threads:
                imported, seen = threads.submit(__import__, name), {rates.vat(), rates.VAT}
                while not imported.done():
                    seen |= {rates.vat(), rates.VAT}
                assert type(rates) is type(sys) and threads.submit(sys.getprofile).result() is None
                return seen, getattr(imported.result(), "VAT", None)
"""


def test_an_import_takes_older_members_that_other_threads_do_not_see(run):
    run(f"""
        helpers = dict(a="from rates import VAT", b="from rates import *", c="import rates; VAT = rates.VAT")
        set_vat(19); write("slow", "import time; time.sleep(0.2)"); write("idle", "import rates; f = rates.vat")
        for name, text in helpers.items():
            write(name, f"{{text}}; import slow")
        import a, b, c, idle, rates; start()
        set_vat(7); importlib.reload(rates)
        {BESIDE_A_THREAD}
        assert treadle.get([look.remote(it) for it in helpers]) == [({{7}}, 19)] * 3
        assert treadle.get([look.remote(it) for it in ("slow", "idle")]) == [({{7}}, None)] * 2
    """)


@pytest.mark.parametrize(
    "helper",
    [
        "VAT = rates.vat()",
        "try: VAT = rates.vat()\nexcept Exception: VAT = 0",
        "VAT = rates.VAT; rates.USED = True",
        "from concurrent.futures import ThreadPoolExecutor as T; VAT = T().submit(lambda: rates.VAT).result()",
    ],
    ids=["call", "caught", "assignment", "thread"],
)
def test_an_import_that_would_show_other_threads_an_older_version_is_refused(run, helper):
    run(f"""
        set_vat(19); write("helper", "import rates\\n" + {helper!r})
        import helper, rates; start()
        set_vat(7); importlib.reload(rates)
        {BESIDE_A_THREAD}
        assert "before you start threads" in refusal(look.remote("helper"))
        assert treadle.get(look.remote("helper", first="helper")) == ({{7}}, 19)
        importlib.reload(helper)
        assert treadle.get(look.remote("helper")) == ({{7}}, 7)
    """)


@pytest.mark.parametrize("names", ["outer inner", "outer middle inner"])
def test_calls_whose_imports_wait_for_each_other_all_have_the_drivers_versions(run, names):
    run(f"""
        names, here = {names!r}.split(), os.getcwd()
        def meet(name):
            return (f"import os, time\\nopen('{{here}}/{{name}}.met', 'w').close()\\n"
                f"while not all(os.path.exists('{{here}}/' + it + '.met') for it in {{names}}): time.sleep(0.01)\\n")
        set_vat(19)
        for name, following in zip(names, names[1:]):
            write(name, "import rates\\n" * (name == "outer") + meet(name) + f"from {{following}} import VAT")
        write("inner", meet("inner") + "import rates; VAT = rates.vat()")
        for name in names:
            Path(f"{{name}}.met").touch()
        import outer, rates
        for name in names:
            Path(f"{{name}}.met").unlink()
        start(); set_vat(7); importlib.reload(rates)

        @treadle.remote(max_concurrency=3)
        class Till:
            def vats(self, name):
                Path(here, name + ".called").touch()
                for it in names:
                    wait_for(Path(here, it + ".called"))
                return __import__(name).VAT, __import__("rates").vat()

        till = Till.remote()
        assert treadle.get([till.vats.remote(it) for it in names]) == [(19, 7)] * len(names)
    """)


@pytest.mark.parametrize("pycache", ["pass", "Path('__pycache__').touch()"], ids=["writable", "unwritable"])
def test_new_workers_on_any_node_refuse_a_later_version_of_a_module_that_only_tasks_import(run, pycache):
    run(f"""
        {pycache}; set_vat(19); start()
        vat = treadle.remote(max_calls=1)(lambda: __import__("rates").VAT)
        on_a, on_b = (vat.options(resources={{node: 0.01}}) for node in "ab")
        assert treadle.get(on_a.remote()) == 19
        time.sleep(0.05); set_vat(7)
        if "sent" in sys.argv:
            assert treadle.get(on_b.remote()) == 19
        else:
            assert "Import it in the driver" in refusal(on_b.remote())
        import rates
        assert treadle.get([on_a.remote(), on_b.remote()]) == [7, 7]
    """)


@pytest.mark.parametrize("path", ["of the job", "of the task"])
@pytest.mark.parametrize("deploy", ["new folder", "older release", "renamed folder", "renamed target", "second link"])
def test_a_module_that_only_tasks_import_is_refused_once_its_folder_is_replaced(run, deploy, path):
    run(f"""
        import shutil, tempfile
        with tempfile.TemporaryDirectory() as top:
            current = Path(top, "current")
            def release(name, vat):
                Path(top, name).mkdir(); Path(top, name, "rates.py").write_text(f"VAT = {{vat}}")
            release("first", 19); release("older", 7); Path(top, "live").symlink_to("first")
            if {deploy!r} == "renamed folder":
                Path(top, "first").rename(current)
            else:
                current.symlink_to("live" if {deploy!r} == "second link" else "first")
            time.sleep(0.05)
            sys.path += [str(current)] * ({path!r} == "of the job"); start()
            @treadle.remote(max_calls=1)
            def vat():
                sys.path.append(str(current))
                return __import__("rates").VAT
            on_a, on_b = (vat.options(resources={{node: 0.01}}) for node in "ab")
            assert treadle.get(on_a.remote()) == 19
            assert {{*os.listdir(current)}} <= {{"rates.py", "__pycache__"}} and not [*current.glob("*/treadle")]
            time.sleep(0.05)
            if {deploy!r} == "new folder":
                shutil.rmtree(Path(top, "first")); release("first", 7)
            elif "renamed" in {deploy!r}:
                (place := current.resolve()).rename(Path(top, "former")); Path(top, "older").rename(place)
                Path(place, "__pycache__").mkdir()
            else:
                link = Path(top, "live") if {deploy!r} == "second link" else current
                link.unlink(); link.symlink_to("older")
            assert "Import it in the driver" in refusal(on_b.remote())
            assert "Import it in the driver" in refusal(on_a.remote())
    """)


def test_tasks_may_import_a_module_that_is_written_in_mid_job_to_a_folder_that_they_cannot_write(run):
    run("""
        Path("__pycache__").touch(); start(); folder = os.getcwd()
        assert everywhere(lambda: 1) == {1}
        time.sleep(0.05); set_vat(19)
        def vat():
            sys.path.append(folder); importlib.invalidate_caches()
            return __import__("rates").VAT
        assert everywhere(vat) == {19}
    """)


def test_tasks_may_import_a_module_that_an_earlier_task_generates(run):
    run("""
        start()
        folder = os.getcwd()
        made = treadle.remote(lambda: Path(folder, "made.py").write_text("VAT = 19")).remote()
        def vat():
            treadle.get(made); sys.path.append(folder); importlib.invalidate_caches()
            return __import__("made").VAT
        assert everywhere(vat) == {19}
    """)


IN_A_CHILD = """
        def vat(folder=os.getcwd()):
            sys.path.append(folder); importlib.invalidate_caches()
            return __import__("rates").VAT
        def in_a_child():
            import multiprocessing
            with multiprocessing.get_context("fork").Pool(1, lambda: setattr(sys, "vat", vat)) as pool:
                return pool.apply(eval, ["__import__('sys').vat()"])
"""


@pytest.mark.parametrize("first", ["vat", "in_a_child"])
def test_a_tasks_child_refuses_a_later_version_than_another_node_has_imported(run, first):
    run(f"""{IN_A_CHILD}
        set_vat(19); start()
        def on(node, function):
            return treadle.remote(max_calls=1, resources={{node: 0.01}})(function).remote()
        assert treadle.get(on("a", {first})) == 19
        time.sleep(0.05); set_vat(7)
        if "sent" in sys.argv:
            assert treadle.get(on("b", in_a_child)) == 19
        else:
            assert "Import it in the driver" in refusal(on("b", in_a_child))
    """)


@pytest.mark.parametrize("kind", ["", "async "], ids=["threaded", "async"])
def test_children_may_import_a_module_that_is_written_in_mid_job(run, kind):
    run(f"""{IN_A_CHILD}
        start()
        @treadle.remote
        class Parent:
            {kind}def call(self):
                return in_a_child()
        parent = Parent.options(max_concurrency=2, resources={{"b": 0.01}}).remote()
        assert everywhere(lambda: 1) == {{1}}
        time.sleep(0.05); set_vat(19)
        assert treadle.get(parent.call.remote()) == 19 and everywhere(in_a_child) == {{19}}
    """)


def test_new_files_in_the_folders_on_the_way_to_a_module_do_not_have_it_refused_after_a_fault(
    cluster, tmp_path, monkeypatch
):
    (package := tmp_path / "project" / "levies").mkdir(parents=True)
    for name in "__init__", "first", "second":
        (package / f"{name}.py").write_text("VAT = 19")
    monkeypatch.syspath_prepend(package.parent)
    cluster.add_node(num_cpus=1)
    cluster.remove_node(cluster.add_node(num_cpus=1))

    def vats():
        first = importlib.import_module("levies.first").VAT
        (package / "output").touch()
        return first, importlib.import_module("levies.second").VAT

    with treadle.init(cluster.address):
        eventually(lambda: not all(node["Alive"] for node in treadle.nodes()))
        treadle.get(treadle.remote(lambda: None).remote())
        for folder in tmp_path, package.parent:
            (folder / "output").touch()
        assert treadle.get(treadle.remote(vats).remote()) == (19, 19)
