"""An `--id` starts only if a majority knows of no job in its way, and no node that might know of one is absent."""

import subprocess
import time

import pytest

from support import ON_RAY, eventually
from support.command import COMMAND, attempt, run
from support.needs import need

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet
    from treadle.job_submission import JobStatus, JobSubmissionClient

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
    return keepers, [node for node in nodes if node not in keepers]


def await_settled(node, count):
    """Waits until the node's disk says that this many ids have succeeded for good."""
    facts = node.folder / "job-history/facts.jsonl"
    eventually(lambda: facts.read_text().count('"is_settled":true') >= count, WITHIN_S)


def test_an_id_does_not_run_again_before_its_history_is_back_after_a_restart(tmp_path):
    with Fleet() as fleet:
        keepers, others = keepers_and_others(fleet, tmp_path)
        await_settled(others[0], 3)
        fleet.kill(*others, *keepers)
        first, *_ = [fleet.restart(node) for node in others[:2]]
        again = attempt(*payment(first, tmp_path, "old"))
        assert again.returncode == 0 and "already succeeded" in again.stderr
        refused = attempt(*payment(first, tmp_path, "new"))
        assert refused.returncode == 75 and "treadle forget --absent" in refused.stderr
        run("forget", "--absent", "--address", first.address)
        run(*payment(first, tmp_path, "new"))
        fleet.restart(keepers[0])
        run(*payment(first, tmp_path, "old"))
    assert (tmp_path / "old").read_text() == (tmp_path / "new").read_text() == "paid\n"


def test_nodes_that_never_heard_of_an_id_do_not_run_it_after_a_restart_even_as_a_majority(tmp_path):
    with Fleet() as fleet:
        last, *early = start_with_folders(fleet, 3)
        fleet.kill(*early)
        run(*payment(last, tmp_path, "pay"))
        fleet.kill(last)
        first, _ = [fleet.restart(node) for node in early]
        refused = attempt(*payment(first, tmp_path, "pay"))
        assert refused.returncode == 75 and last.address in refused.stderr
        # No absent node can know of an id that the client has just made up.
        client = JobSubmissionClient(first.address)
        job = client.submit_job(entrypoint="true")
        eventually(lambda: client.get_job_status(job) == JobStatus.SUCCEEDED, WITHIN_S)
        fleet.restart(last)
        assert "already succeeded" in attempt(*payment(first, tmp_path, "pay")).stderr
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_a_node_with_an_empty_folder_that_starts_alone_is_a_new_cluster(tmp_path):
    with Fleet() as fleet:
        [node] = start_with_folders(fleet, 1)
        run(*payment(node, tmp_path, "pay"))
        run(*payment(fleet.restart(node, "none"), tmp_path, "pay"))
    assert (tmp_path / "pay").read_text() == "paid\n" * 2


def test_a_node_that_wakes_to_find_the_others_dead_does_not_run_an_id_that_it_missed(tmp_path):
    with Fleet() as fleet:
        paused, *others = start_with_folders(fleet, 3)
        paused.freeze()
        eventually(lambda: state_of(paused, others[0]) == "silent", WITHIN_S)
        run(*payment(others[0], tmp_path, "pay"))
        fleet.kill(*others)
        paused.thaw()
        assert attempt(*payment(paused, tmp_path, "pay")).returncode in (0, 75)
        fleet.restart(others[0])
        eventually(lambda: attempt(*payment(paused, tmp_path, "pay")).returncode == 0, WITHIN_S)
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_an_id_that_no_disk_can_note_does_not_start(tmp_path):
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 << 20)
        [node] = fleet.start(history_dir=disk.path / "history")
        run(*payment(node, tmp_path, "first"))
        disk.stall()
        refused = attempt(*payment(node, tmp_path, "pay"))
        assert refused.returncode == 75 and "no node could note" in refused.stderr
        disk.resume()
        run(*payment(node, tmp_path, "pay"))
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_an_old_copy_of_a_record_does_not_let_an_id_run_again_after_a_restart(tmp_path):
    with Fleet() as fleet:
        (writer, stale, third), others = keepers_and_others(fleet, tmp_path)
        *submit, script = payment(writer, tmp_path, "pay")
        run("submit", "--no-wait", *submit[1:], f"until [ -e {tmp_path}/go ]; do sleep 0.05; done; {script}")
        fleet.kill(stale)
        (tmp_path / "go").touch()
        run(*payment(writer, tmp_path, "pay"))
        witness = next(node for node in others if not has_record(node, "pay"))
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
        assert "already succeeded" in attempt(*payment(other, tmp_path, "old")).stderr
    assert (tmp_path / "old").read_text() == (tmp_path / "new").read_text() == "paid\n"


def test_a_node_that_was_paused_during_its_claim_does_not_start_an_id_that_has_since_succeeded(tmp_path):
    with Fleet() as fleet:
        paused, slow, healthy = fleet.start(3)
        slow.freeze()
        with subprocess.Popen([COMMAND, *payment(paused, tmp_path, "pay")]) as first_try:
            # Nothing shows that the claim is waiting for the slow node. The outcome must be the same if it is not.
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


def test_a_survivor_that_had_answered_nothing_but_heartbeats_does_not_run_an_id_that_it_missed(tmp_path):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        *others, lossy = start_with_folders(fleet, 3)
        fleet.network.drop_tcp(lossy.host)
        run(*payment(others[0], tmp_path, "pay"))
        fleet.kill(*others)
        fleet.heal()
        for node in others:
            fleet.restart(node, folder="none")
        eventually(lambda: [state_of(node, lossy) for node in others] == ["dead"] * 2, WITHIN_S)
        refused = attempt(*payment(lossy, tmp_path, "pay"))
        assert refused.returncode == 75 and "forget --absent" in refused.stderr
        run("forget", "--absent", "--address", lossy.address)
        eventually(lambda: attempt(*payment(lossy, tmp_path, "other")).returncode == 0, WITHIN_S)
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_a_success_is_reported_only_once_a_disk_has_it(tmp_path):
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 << 20)
        [node] = fleet.start(history_dir=disk.path / "history")
        submit = payment(node, tmp_path, "pay")
        submit[-1] += f"; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
        with subprocess.Popen([COMMAND, *submit], stderr=subprocess.PIPE, text=True) as client:
            eventually((tmp_path / "pay").exists, WITHIN_S)
            disk.stall()
            (tmp_path / "go").touch()
            assert any("Make room there" in line for line in client.stderr or ())
            assert client.poll() is None
            disk.resume()
            assert client.wait(WITHIN_S) == 0
        fleet.kill(node)
        run(*payment(fleet.restart(node), tmp_path, "pay"))
    assert (tmp_path / "pay").read_text() == "paid\n"


def test_an_id_starts_on_the_survivor_of_a_crash_of_most_nodes(tmp_path):
    with Fleet() as fleet:
        *others, survivor = fleet.start(3)
        time.sleep(15)  # What the nodes heard of each other as they joined must be too old to count.
        fleet.kill(*others)
        run(*payment(survivor, tmp_path, "pay"))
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


def assert_that_facts_alone_keep_the_id(fleet, node, folder):
    """Removes all that later jobs would push out of the node's history."""
    await_settled(node, 1)
    fleet.kill(*fleet.answering())
    for file in node.folder.glob("job-history/*.redb"):
        file.unlink()
    again = attempt(*payment(fleet.restart(node), folder, "pay"))
    assert again.returncode == 0 and "already succeeded" in again.stderr
    assert (folder / "pay").read_text() == "paid\n"


def test_a_node_that_was_silent_hears_of_a_success_and_never_forgets_it(tmp_path):
    with Fleet() as fleet:
        writer, _, silent = start_with_folders(fleet, 3)
        silent.freeze()
        eventually(lambda: state_of(silent, writer) == "silent", WITHIN_S)
        run(*payment(writer, tmp_path, "pay"))
        silent.thaw()
        assert_that_facts_alone_keep_the_id(fleet, silent, tmp_path)


def test_a_new_node_that_starts_first_hears_of_earlier_ids(tmp_path):
    with Fleet() as fleet:
        old, renewed = start_with_folders(fleet, 2)
        run(*payment(old, tmp_path, "pay"))
        await_settled(old, 1)
        fleet.kill(old, renewed)
        first, _ = fleet.restart(renewed, "none"), fleet.restart(old)
        assert_that_facts_alone_keep_the_id(fleet, first, tmp_path)


@pytest.mark.parametrize("has_succeeded", [False, True])
def test_an_id_that_was_running_as_a_node_stopped_waits_for_its_own_nodes_disk(tmp_path, has_succeeded):
    def pay(node, *options):
        _, *submit, script = payment(node, tmp_path, "pay")
        return attempt("submit", *options, *submit, f"until [ -e {go} ]; do sleep 0.05; done; {script}").returncode

    go = tmp_path / "go"
    with Fleet() as fleet:
        early, writer = start_with_folders(fleet, 2)
        assert pay(writer, "--no-wait") == 0
        eventually(lambda: has_record(early, "pay"), WITHIN_S)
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


def test_nodes_that_shared_a_folder_are_not_awaited_when_their_cluster_is_back_at_other_addresses(tmp_path):
    for nth, count in enumerate([8, 2, 2, 2]):
        with Fleet() as fleet:
            nodes = fleet.start(count, history_dir=tmp_path / "history")
            run(*payment(nodes[-1], tmp_path, f"pay-{nth}"))
            # Few of them are the first to save anything, and each must leave its lock all the same.
            locks = [tmp_path / f"history/node-{node.node_id}" for node in nodes]
            eventually(lambda locks=locks: all(lock.exists() for lock in locks), WITHIN_S)
            fleet.kill(*nodes)
        assert (tmp_path / f"pay-{nth}").read_text() == "paid\n"
