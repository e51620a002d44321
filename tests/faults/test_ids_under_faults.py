"""An `--id` starts if, and only if, there is fresh word that its history has no job in its way."""

import subprocess

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, attempt, run
from support.needs import need

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

WITHIN_S = 90


def payment(node, folder, name):
    return ["submit", "--address", node.address, f"--id={name}", "sh", "-c", f"echo paid >> {folder}/{name}"]


def state_of(node, observer):
    return next((row["state"] for row in observer.membership() if row["node_id"] == node.node_id), "dead")


def has_record(node, name):
    return any(f'"{name}"'.encode() in file.read_bytes() for file in node.folder.glob("job-history/*.redb"))


def keepers_and_others(fleet, folder):
    """Starts seven nodes. Returns the three that keep the history, and four that have no record of the job `old`."""
    nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(7)]
    eventually(lambda: all([it["state"] for it in node.membership()] == ["alive"] * 7 for node in nodes), WITHIN_S)

    def having(name):
        return {node for node in nodes if has_record(node, name)}

    # A job's own node has its record too.
    for nth in range(2):
        run(*payment(nodes[nth], folder, f"probe-{nth}"))
    keepers = eventually(lambda: len(it := having("probe-0") & having("probe-1")) == 3 and list(it), WITHIN_S)
    run(*payment(keepers[0], folder, "old"))
    others = [node for node in nodes if node not in keepers]
    eventually(lambda: all(len(list(it.folder.glob("job-history/started-*"))) == 6 for it in others), WITHIN_S)
    return keepers, others


def test_an_id_does_not_run_again_before_its_history_is_back_after_a_restart(tmp_path):
    with Fleet() as fleet:
        keepers, others = keepers_and_others(fleet, tmp_path)
        for node in [*others, *keepers]:
            fleet.kill(node)
        first, *_ = [fleet.restart(node) for node in others[:2]]
        refused = attempt(*payment(first, tmp_path, "old"))
        assert refused.returncode == 75 and "what became of it" in refused.stderr
        run(*payment(first, tmp_path, "new"))
        fleet.restart(keepers[0])
        eventually(lambda: attempt(*payment(first, tmp_path, "old")).returncode == 0, WITHIN_S)
    assert (tmp_path / "old").read_text() == (tmp_path / "new").read_text() == "paid\n"


def test_an_old_copy_of_a_record_does_not_let_an_id_run_again_after_a_restart(tmp_path):
    with Fleet() as fleet:
        (writer, stale, third), others = keepers_and_others(fleet, tmp_path)
        *submit, script = payment(writer, tmp_path, "pay")
        run("submit", "--no-wait", *submit[1:], f"until [ -e {tmp_path}/go ]; do sleep 0.05; done; {script}")
        fleet.kill(stale)
        (tmp_path / "go").touch()
        run(*payment(writer, tmp_path, "pay"))
        witness = next(node for node in others if not has_record(node, "pay"))
        eventually(lambda: len(list(witness.folder.glob("job-history/started-*"))) == 8, WITHIN_S)
        for node in [*others, writer, third]:
            node.freeze()
        for node in [*others, writer, third]:
            fleet.kill(node)
        first, _ = fleet.restart(witness), fleet.restart(stale)
        assert attempt(*payment(first, tmp_path, "pay")).returncode in (0, 75)
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_a_new_id_starts_although_the_first_keepers_of_the_history_are_silent(tmp_path):
    with Fleet() as fleet:
        keepers, (other, *_) = keepers_and_others(fleet, tmp_path)
        for node in keepers:
            node.freeze()
        eventually(lambda: all(state_of(node, other) == "silent" for node in keepers), WITHIN_S)
        run(*payment(other, tmp_path, "new"))
        assert attempt(*payment(other, tmp_path, "old")).returncode == 75
    assert (tmp_path / "old").read_text() == (tmp_path / "new").read_text() == "paid\n"


def test_a_node_that_was_paused_during_its_census_does_not_start_an_id_that_has_since_succeeded(tmp_path):
    with Fleet() as fleet:
        paused, slow, healthy = fleet.start(3)
        slow.freeze()
        with subprocess.Popen([COMMAND, *payment(paused, tmp_path, "pay")]) as first_try:
            # Nothing shows that the census is waiting for the slow node. The outcome must be the same if it is not.
            with pytest.raises(subprocess.TimeoutExpired):
                first_try.wait(1)
            paused.freeze()
            slow.thaw()
            try:
                run(*payment(healthy, tmp_path, "pay"))
            finally:
                paused.thaw()
        assert first_try.returncode in (0, 75)
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_an_id_starts_although_one_node_answers_nothing_but_heartbeats(tmp_path):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        healthy, _, lossy = fleet.start(3)
        fleet.network.drop_tcp(lossy.host)
        run(*payment(healthy, tmp_path, "pay"))
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_a_job_that_may_run_anywhere_passes_over_a_node_that_cannot_write_its_files(tmp_path):
    (tmp_path / "greeting").write_text("hello")
    with Fleet() as fleet:
        healthy, unfit = fleet.start(2)
        [socket] = [path for path in unfit.folder.rglob("*") if path.is_socket()]
        socket.with_name("treadle-submitted").touch()
        run("submit", "--no-wait", "--address", healthy.address, "sleep", "600")
        assert run("submit", "--address", healthy.address, "--working-dir", tmp_path, "cat", "greeting") == "hello"
        socket.with_name("treadle-submitted").unlink()


def start_with_folders(fleet, count):
    nodes = [fleet.start(dir=fleet.folder / f"node-{nth}")[0] for nth in range(count)]
    eventually(lambda: all(state_of(it, observer) == "alive" for it in nodes for observer in nodes), WITHIN_S)
    return nodes


def assert_that_notes_alone_refuse_the_id(fleet, node, folder):
    """Removes all that later jobs would push out of the node's history."""
    history = node.folder / "job-history"
    eventually(lambda: any("Succeeded" in file.read_text() for file in history.glob("ids.jsonl")), WITHIN_S)
    fleet.kill(*fleet.answering())
    for file in [*history.glob("*.redb"), *history.glob("started-*")]:
        file.unlink()
    assert attempt(*payment(fleet.restart(node), folder, "pay")).returncode == 75
    assert (folder / "pay").read_text() == "paid\n"


def test_a_node_that_was_silent_hears_of_a_success_and_never_forgets_it(tmp_path):
    with Fleet() as fleet:
        writer, _, silent = start_with_folders(fleet, 3)
        silent.freeze()
        eventually(lambda: state_of(silent, writer) == "silent", WITHIN_S)
        run(*payment(writer, tmp_path, "pay"))
        silent.thaw()
        assert_that_notes_alone_refuse_the_id(fleet, silent, tmp_path)


def test_a_new_node_that_starts_first_hears_of_earlier_ids(tmp_path):
    with Fleet() as fleet:
        old, renewed = start_with_folders(fleet, 2)
        run(*payment(old, tmp_path, "pay"))
        eventually(lambda: len(list(old.folder.glob("job-history/started-*"))) == 2, WITHIN_S)
        fleet.kill(old, renewed)
        first, _ = fleet.restart(renewed, "none"), fleet.restart(old)
        assert_that_notes_alone_refuse_the_id(fleet, first, tmp_path)


@pytest.mark.parametrize("has_succeeded", [False, True])
def test_an_id_that_was_running_as_a_node_stopped_waits_for_its_own_nodes_disk(tmp_path, has_succeeded):
    def pay(node, *options):
        _, *submit, script = payment(node, tmp_path, "pay")
        return attempt("submit", *options, *submit, f"until [ -e {go} ]; do sleep 0.05; done; {script}").returncode

    go = tmp_path / "go"
    with Fleet() as fleet:
        early, writer = start_with_folders(fleet, 2)
        assert pay(writer, "--no-wait") == 0
        eventually(lambda: has_record(early, "pay") and (writer.folder / "job-history/ids.jsonl").exists(), WITHIN_S)
        fleet.kill(early)
        if has_succeeded:
            go.touch()
            assert pay(writer) == 0
        fleet.kill(writer)
        go, first = tmp_path, fleet.restart(early)
        assert pay(first) == 75
        fleet.restart(writer)
        eventually(lambda: pay(first) == 0, WITHIN_S)
    assert (tmp_path / "pay").read_text() == "paid\n"
