"""A submitted job fails for what its command or its tasks write in or beside a copy of its folder."""

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

IN_A_TASK = (
    "import os, sys, treadle; assert treadle.get(treadle.remote(lambda it: os.system(it)).remote(sys.argv[1])) == 0"
)


@pytest.mark.parametrize("shell", [["sh", "-c"], ["python", "-c", IN_A_TASK]], ids=["command", "task"])
@pytest.mark.parametrize(
    ("script", "lost"),
    [
        ("mkdir ../results && echo 1 > ../results/out", "../results/out"),
        ("echo new > next && touch -r weights next && mv next weights", "weights"),
        ("touch -r weights time && echo new > weights && touch -r time weights && rm time", "weights"),
        ("chmod +x weights && ln weights link && rm link", None),
    ],
    ids=["beside", "replaced", "rewritten", "same contents"],
)
def test_a_job_fails_exactly_if_it_has_left_new_contents(script, lost, shell, tmp_path):
    (tmp_path / "weights").write_text("old\n")
    with Fleet() as fleet:
        done = attempt("submit", "--address", fleet.start()[0].address, "--working-dir", tmp_path, *shell, script)
    assert done.returncode == (75 if lost else 0), done
    assert lost is None or lost in done.stderr
