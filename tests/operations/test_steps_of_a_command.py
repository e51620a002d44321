"""`--retries` names no run, and a run that a command names takes no file of an earlier step for an outside input."""

import pytest

from support.command import attempt, run, up

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]

REPORT = """
import sys, treadle

amounts = treadle.get(treadle.remote(lambda: [float(line) for line in open("amounts")]).remote())
open("totals", "a").write(f"{int(sum(amounts))} ")
sys.exit(min(amounts) == 0)
"""


@pytest.fixture(autouse=True)
def in_a_folder_with_the_report(tmp_path, monkeypatch):
    (tmp_path / "report.py").write_text(REPORT)
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("naming", [[], ["env", "TREADLE_RESUME=sales"]], ids=["plain", "named"])
def test_a_step_does_not_adopt_what_a_failed_step_has_read(naming, tmp_path):
    up()
    loop = "for n in 0 5; do yes $n | head -20000 > amounts; python report.py; done"
    run("submit", "--retries=2", *naming, "sh", "-c", loop)
    assert (tmp_path / "totals").read_text() == "0 100000 "


def test_a_new_job_adopts_nothing_from_a_failed_one_with_its_id(tmp_path):
    up()
    for amount, status in [(0, 1), (5, 0)]:
        (tmp_path / "amounts").write_text(f"{amount}\n" * 20_000)
        assert attempt("submit", "--id=sales", "--retries=2", "python", "report.py").returncode == status
    assert (tmp_path / "totals").read_text() == "0 100000 "


def test_a_command_with_retries_may_run_two_drivers_at_once():
    up()
    program = """if True:
        import os, sys, time, treadle
        treadle.init()
        open(sys.argv[1], "w").close()
        while not os.path.exists(sys.argv[2]):
            time.sleep(0.05)
        print(treadle.get(treadle.remote(sum).remote([1, 2])))
    """
    script = 'python -c "$0" a b > first & python -c "$0" b a; wait; cat first'
    assert run("submit", "--retries=1", "sh", "-c", script, program).split() == ["3", "3"]
