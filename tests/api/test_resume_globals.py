"""What a task leaves in a module of the program's is in no key, so no later result of its worker is adopted."""

import signal

import pytest

from faultkit import Fleet
from support.runs import named_run

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")

SETTINGS = """
import argparse, dataclasses, enum, functools, logging, warnings, os as backend
from sys import modules

ARGS, RATE, TEXT = argparse.Namespace(salt=0), float(0), "0" * 40_000_000

def kept(table={}):
    return table

class Config:
    salt = 0

@dataclasses.dataclass(slots=True)
class Slotted:
    salt: int = 0

class Colour(enum.Enum):
    RED = 1

SALT, TABLE, SEEN, config, slotted, log = 0, {"deep": {"salt": 0}}, [0], Config(), Slotted(), logging.getLogger("own")

@functools.cache
def double(number):
    warnings.warn("slow"), log.info("doubling")
    return 2 * number
"""
CASES = [
    ("settings.SALT = salt", "settings.SALT"),
    ("settings.TABLE['deep']['salt'] = salt", "settings.TABLE['deep']['salt']"),
    ("settings.SEEN.append(salt)", "settings.SEEN[-1]"),
    ("settings.Config.salt = salt", "settings.Config.salt"),
    ("settings.config.salt = salt", "settings.config.salt"),
    ("settings.slotted.salt = salt", "settings.slotted.salt"),
    ("settings.SALT = salt; import plugin", "settings.SALT"),
    ("settings.ARGS.salt = salt", "settings.ARGS.salt"),
    ("settings.kept()['salt'] = salt", "settings.kept().get('salt')"),
    ("settings.backend = [settings.enum, settings.logging][salt - 1]", "int(settings.backend is settings.enum)"),
    ("settings.RATE = None; settings.RATE = float(salt)", "settings.RATE"),
    ("settings.TEXT = None; settings.TEXT = str(salt) * 40_000_000", "settings.TEXT[0]"),
]


@pytest.fixture
def run(tmp_path):
    (tmp_path / "settings.py").write_text(SETTINGS)
    (tmp_path / "plugin.py").write_text("import settings\nsettings.TABLE['plugin'] = 1")
    with Fleet() as fleet, named_run(fleet.start(1, cpus=1)[0].address, tmp_path) as run:
        yield run


def test_no_life_is_given_what_an_earlier_lifes_task_left_in_a_global(run):
    script = f"""
        import plugin, settings
        refs = []
        for setting, reading in {CASES}:
            in_its_own_worker = treadle.remote(runtime_env={{"env_vars": {{"CASE": setting}}}})
            leave = in_its_own_worker(lambda text, salt: exec(text, {{"settings": settings, "salt": salt}}))
            treadle.get(leave.remote(setting, LIFE))
            read = in_its_own_worker(lambda text: (eval(text, {{"settings": settings}}), bytes(LARGE)))
            refs.append(read.remote(reading))
            print(treadle.get(refs[-1])[0])
        crash_in(1)
    """
    assert "1" in run.live(script, -signal.SIGKILL).stdout
    assert "1" not in run.live(script).stdout


def test_a_dropped_bytearray_is_freed_once_its_task_has_ended(run, tmp_path):
    (tmp_path / "buffers.py").write_text("DATA = [bytearray(8)]")
    script = """
        import buffers, sys
        def drop():
            import builtins
            builtins.dropped = [buffers.DATA.pop(), bytearray(8)]
        def counts():
            import builtins
            return len(set(map(sys.getrefcount, builtins.dropped)))
        treadle.get(treadle.remote(drop).remote())
        print(treadle.get(treadle.remote(counts).remote()))
    """
    assert run.live(script).stdout == "1\n"


def test_reading_globals_importing_and_caching_by_arguments_cost_no_result(run):
    script = """
        import settings
        def work(number):
            import plugin
            ran("work")
            return settings.double(number), settings.config, settings.slotted, settings.Colour(1), bytes(LARGE)
        finish(refs := [treadle.remote(work).remote(number) for number in range(3)])
        crash_in(1)
    """
    assert [run.live(script, status).ran for status in (-signal.SIGKILL, 0)] == [{"work": 3}, {}]
