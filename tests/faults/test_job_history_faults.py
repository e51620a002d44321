"""The job history while nodes die, restart, are cut off or lose their disks."""

import json
import os
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support import MIB, ON_RAY, eventually
from support.command import ask, attempt, past_job, run, submit
from support.needs import need
from support.processes import driver, freeze, paused

pytestmark = pytest.mark.treadle_only("Treadle's own job history")

if not ON_RAY:
    import treadle
    from drills.waiters import pinned
    from faultkit import Fleet
    from faultkit.fleet import await_membership
    from support.fleets import connected_fleet

WITHIN_S = 45


def outcome(name, node):
    return past_job(name, "--address", node.address)["outcome"]


def history_at(node):
    return {job["name"]: job["outcome"] for job in ask("jobs", "--all", "--address", node.address)["jobs"]}


def run_jobs(node):
    run("submit", "--address", node.address, "--name=good", "--", "echo", "the result")
    attempt("submit", "--address", node.address, "--name=bad", "--", "python", "-c", "1 / 0")


def assert_remembers_jobs(node):
    assert history_at(node) == {"good": "succeeded", "bad": "failed"}
    assert run("logs", "--address", node.address, "--job=good", "--output") == "the result\n"
    assert past_job("bad", "--address", node.address)["exception"] == "ZeroDivisionError: division by zero"


def history_folder(node):
    return node.folder / "job-history"


def has_saved(node, words):
    return any(words.encode() in file.read_bytes() for file in history_folder(node).glob("*.redb"))


def restart_all(fleet, nodes):
    fleet.kill(*nodes)
    first = fleet.restart(nodes[0], seeds=None)
    await_membership(nodes := [first, *(fleet.restart(node, seeds=first.address) for node in nodes[1:])])
    return nodes


def committed_history(folder):
    """What a node would read from a copy of this folder. A record's bytes reach the file before they are committed."""
    with tempfile.TemporaryDirectory() as scratch, Fleet() as fleet:
        [reader] = fleet.start(history_dir=shutil.copytree(folder, f"{scratch}/history"))
        return history_at(reader)


def test_the_history_is_on_few_nodes_and_outlives_each_of_them_in_turn():
    with Fleet() as fleet:
        nodes = fleet.start(8)
        run_jobs(nodes[0])
        fleet.kill(nodes[0])
        assert len([node for node in nodes if any(history_folder(node).glob("*.redb"))]) <= 4

        def holders():
            return [node for node in fleet.answering() if has_saved(node, "the result") and has_saved(node, "Zero")]

        while len(fleet.answering()) > 1:
            assert_remembers_jobs(fleet.answering()[-1])
            eventually(lambda: len(holders()) >= min(3, len(fleet.answering())))
            fleet.kill(holders()[0])
        assert_remembers_jobs(*fleet.answering())


def test_a_restart_of_all_merges_current_old_damaged_and_empty_disks(tmp_path):
    with Fleet() as fleet:
        nodes = fleet.start(4)
        submit(
            "good", f"until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo the result", "--address", nodes[0].address
        )
        while_running = nodes[0].copy_folder(tmp_path / "old")
        (tmp_path / "go").touch()
        eventually(lambda: outcome("good", nodes[0]) == "succeeded")
        attempt("submit", "--address", nodes[0].address, "--name=bad", "--", "python", "-c", "1 / 0")
        fleet.kill(*nodes)

        current, damaged, empty = sorted(nodes[1:], key=lambda node: not has_saved(node, "Zero"))
        for file in damaged.folder.glob("job-history/*"):
            file.write_bytes(file.read_bytes().replace(b"the result", b"the insult").replace(b'"bad"', b'"bat"'))
        restarted = [fleet.restart(nodes[0], while_running), fleet.restart(empty, "none"), fleet.restart(damaged)]
        await_membership(restarted)
        assert history_at(restarted[1]) == {"good": "lost"}
        restarted.append(fleet.restart(current))
        await_membership(restarted)
        assert_remembers_jobs(restarted[1])
        eventually(lambda: sum(has_saved(node, "Zero") for node in restarted) >= 3)


@pytest.mark.parametrize("mishap", ["overwritten", "deleted"])
def test_a_node_saves_the_history_again_if_its_file_is_replaced_while_it_runs(mishap):
    with Fleet() as fleet:
        [node] = fleet.start(history_dir=fleet.folder / "history")
        run("submit", "--address", node.address, "--name=good", "--", "echo", "the result")
        [file] = eventually(lambda: list(fleet.folder.glob("history/*.redb")))
        backup = file.read_bytes()
        attempt("submit", "--address", node.address, "--name=bad", "--", "python", "-c", "1 / 0")
        time.sleep(2)  # The node's last write ends in this time.
        file.write_bytes(backup) if mishap == "overwritten" else file.unlink()
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: not node.is_running())
        assert_remembers_jobs(fleet.restart(node, seeds=None))


def test_a_node_outlives_damage_to_the_history_file_that_it_has_open():
    def submit_at_each_node(rounds, script):
        for node in nodes * rounds:
            run("submit", "--address", node.address, "--", "sh", "-c", script)

    with Fleet(object_store_memory="64MiB") as fleet:
        nodes = fleet.start(3, history_dir=fleet.folder / "history")
        submit_at_each_node(20, "yes | head -c 60000")  # This is more than the database keeps in memory.
        time.sleep(1)
        file = min(fleet.folder.glob("history/*.redb"))
        before = file.stat()
        with file.open("r+b") as damaged:
            for at in range(4096, before.st_size, 4096):
                os.pwrite(damaged.fileno(), bytes(512), at)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        submit_at_each_node(5, "true")
        eventually(lambda: submit_at_each_node(1, "true") or not file.exists())
        eventually(
            lambda: (
                len([it for it in file.parent.iterdir() if not it.match("node-*") and it.name != "facts.jsonl"]) == 3
            )
        )
        assert fleet.answering() == nodes


def test_a_job_behind_a_partition_is_lost_until_the_partition_heals(tmp_path):
    need(networked=True)
    with Fleet(networked=True) as fleet:
        cut_off, other, _ = fleet.start(3)
        submit("finishes", f"until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo done", "--address", cut_off.address)
        for name in ("continues", "unwanted"):
            submit(name, "sleep 600", "--address", cut_off.address)
        fleet.cut_off(cut_off)
        (tmp_path / "go").touch()
        eventually(lambda: list(history_at(other).values()) == ["lost"] * 3, WITHIN_S)
        run("stop", "unwanted", "--address", other.address)
        fleet.heal()
        corrected = {"finishes": "succeeded", "continues": "running", "unwanted": "stopped"}
        eventually(lambda: history_at(other) == corrected, WITHIN_S)
        eventually(lambda: has_saved(other, '"text":"done') and has_saved(other, '"stopped"'))


def test_a_job_whose_drivers_own_machine_is_silent_is_lost_until_the_driver_is_heard_again():
    with Fleet() as fleet:
        node, other = fleet.start(2)
        program = f"treadle.init({node.address!r}); say('up'); input()"
        with driver(program, fleet.remote_environment() | {"TREADLE_JOB_NAME": "laptop"}) as laptop:
            laptop.hear()
            eventually(lambda: history_at(other) == {"laptop": "running"})
            freeze(laptop.process.pid)
            eventually(lambda: outcome("laptop", other) == "lost", WITHIN_S)
            laptop.process.send_signal(signal.SIGCONT)
            eventually(lambda: outcome("laptop", other) == "running")
            laptop.process.communicate("\n")
        eventually(lambda: outcome("laptop", other) == "succeeded")


def test_a_driver_that_moves_to_another_node_keeps_one_record_with_all_its_output(monkeypatch):
    monkeypatch.setenv("TREADLE_JOB_NAME", "mover")
    with Fleet() as fleet:
        first, second = fleet.start(2)
        with treadle.init(first.address):
            treadle.get(treadle.remote(lambda: print("before")).remote())
            eventually(lambda: has_saved(second, "mover"))
            fleet.kill(first)
            treadle.get(treadle.remote(lambda: print("after")).remote())
            eventually(lambda: history_at(second) == {"mover": "running"})
        eventually(lambda: history_at(second) == {"mover": "succeeded"})
        lines = run("logs", "--address", second.address, "--job=mover", "--output").splitlines()
        assert [line.split()[-1] for line in lines] == ["before", "after"]


@pytest.mark.parametrize("fault", ["stall", "fill"])
def test_a_bad_disk_stops_no_job_and_catches_up_afterwards(fault):
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 * MIB)
        [node] = fleet.start(dir=disk.path / "node")
        run("submit", "--address", node.address, "--name=earlier", "--", "true")
        getattr(disk, fault)()
        program = "import treadle; print(treadle.get(treadle.remote(lambda: 'x' * 60_000).remote()), 'the result')"
        # These jobs' output takes more room than the database has to spare.
        names = [f"job-{nth}" for nth in range(1 if fault == "stall" else 25)]
        for name in names:
            command = [sys.executable, "-c", program] if name == names[-1] else ["seq", "20000"]
            run("submit", "--address", node.address, "--name", name, "--", *command)
        expected = dict.fromkeys(["earlier", *names], "succeeded")
        assert history_at(node) == expected
        disk.resume()
        assert fault == "stall" or not has_saved(node, "x the result")
        (disk.path / "filler").unlink(missing_ok=True)
        eventually(lambda: has_saved(node, "x the result") and committed_history(history_folder(node)) == expected)
        assert history_at(fleet.restart(node)) == expected


def saved_outcomes(nodes):
    folders = (history_folder(node) for node in nodes if any(history_folder(node).glob("*.redb")))
    return (committed_history(folder).get("runaway") for folder in folders)


@pytest.mark.parametrize("count", [1, 6])
def test_a_job_that_was_stopped_while_paused_stays_stopped_after_the_whole_cluster_has_restarted(count):
    program = """
        import time
        treadle.init({address!r})
        say("up")
        input()
        give_up = time.monotonic() + {seconds}
        try:
            while time.monotonic() < give_up:
                treadle.get(treadle.remote(time.sleep).remote(0.1))
            say("still running")
        except Exception as error:
            say(type(error).__name__)
    """

    with Fleet() as fleet:
        nodes = fleet.start(count)
        environment = fleet.remote_environment() | {"TREADLE_JOB_NAME": "runaway"}
        with driver(program.format(address=nodes[0].address, seconds=20), environment) as runaway:
            runaway.hear()
            eventually(lambda: any(saved_outcomes(nodes)))
            with paused(runaway.process):
                # The driver's link has gone by the time of the stop, so no word of that waits in its socket.
                nodes = restart_all(fleet, nodes)
                eventually(lambda: history_at(nodes[0]))
                run("stop", "runaway", "--address", nodes[0].address)
                eventually(lambda: "stopped" in saved_outcomes(nodes))
                nodes = restart_all(fleet, nodes)
            runaway.resume()
            assert runaway.hear() == "JobStoppedError"
        eventually(lambda: history_at(nodes[0]) == {"runaway": "stopped"})


@pytest.mark.parametrize("have_replicas_started", [True, False])
def test_after_a_restart_a_node_with_no_history_refuses_a_stopped_job_although_the_historys_replicas_have_gone(
    have_replicas_started,
):
    program = """
        treadle.init({address!r})
        say("up")
        input()
        for _ in range(3):
            try:
                say(treadle.get(treadle.remote(lambda: "ran").remote(), timeout=40))
            except treadle.exceptions.JobStoppedError:
                say("stopped")
            except treadle.exceptions.RayError:
                continue
            break
    """
    with Fleet() as fleet:
        nodes = fleet.start(6)
        environment = fleet.remote_environment() | {"TREADLE_JOB_NAME": "runaway"}
        with driver(program.format(address=nodes[0].address), environment) as runaway:
            runaway.hear()
            eventually(lambda: sum(has_saved(node, "runaway") for node in nodes) >= 3)
            # A node that is not a replica starts last, so that it is not one even for a moment.
            nodes.sort(key=lambda node: not has_saved(node, "runaway"))
            with paused(runaway.process):
                nodes = restart_all(fleet, nodes)
                eventually(lambda: history_at(nodes[0]))
                run("stop", "runaway", "--address", nodes[0].address)
                eventually(lambda: "stopped" in saved_outcomes(nodes))
                if have_replicas_started:
                    nodes = restart_all(fleet, nodes)
                    eventually(lambda: all(listed["state"] in ("alive", "dead") for listed in nodes[-1].membership()))
                    fleet.kill(*nodes[:-1])
                else:
                    assert all(any(history_folder(node).glob("stopped-*")) for node in nodes)
                    fleet.kill(*nodes)
                    for records in history_folder(nodes[-1]).glob("*.redb"):
                        records.unlink()
                    fleet.restart(nodes[-1], seeds=None)
            runaway.resume()
            assert runaway.hear() == "stopped"


@pytest.mark.parametrize("is_stopped", [True, False])
def test_after_a_restart_a_driver_waits_for_the_nodes_that_may_know_of_its_stop(is_stopped):
    program = """
        treadle.init({address!r})
        say(treadle.get_runtime_context().get_job_id())
        input()
        while True:
            try:
                say(treadle.get(treadle.remote(lambda: "ran").remote()))
            except treadle.exceptions.JobStoppedError:
                say("stopped")
            except treadle.exceptions.RayError:
                continue
            break
    """
    with Fleet() as fleet:
        early, late = fleet.start(2)
        with driver(program.format(address=early.address), fleet.remote_environment()) as runaway:
            job = runaway.hear()
            eventually(lambda: history_at(late))
            with paused(runaway.process):
                fleet.kill(early)
                if is_stopped:
                    run("stop", job, "--address", late.address)
                fleet.kill(late)
                early = fleet.restart(early)
            runaway.resume()
            eventually(lambda: "forget --absent" in (early.folder / "node.log").read_text(), WITHIN_S)
            fleet.restart(late) if is_stopped else run("forget", "--absent", "--address", early.address)
            assert runaway.hear() == ("stopped" if is_stopped else "ran")


def test_stop_waits_for_every_disk_and_names_the_nodes_that_do_not_answer():
    need(disk=True)
    with Fleet() as fleet:
        disk = fleet.add_disk(32 * MIB)
        [first, silent], [slow] = fleet.start(2), fleet.start(dir=disk.path / "node")
        with driver(f"treadle.init({first.address!r}); say(treadle.get_runtime_context().get_job_id()); input()") as it:
            job = it.hear()
            silent.freeze()
            disk.stall()
            with ThreadPoolExecutor() as pool:
                stop = pool.submit(attempt, "stop", job, "--address", first.address, "--json")
                eventually(lambda: (history_folder(first) / f"stopped-{job}").exists())
                has_not_waited = wait([stop], timeout=7).done
                disk.resume()
                done = stop.result()
        assert not has_not_waited and (history_folder(slow) / f"stopped-{job}").exists()
        assert json.loads(done.stdout)["not_saved_on"] == [silent.address] and silent.address in done.stderr


def test_a_node_that_a_driver_has_left_does_not_log_its_job_as_lost(monkeypatch):
    monkeypatch.setenv("TREADLE_JOB_NAME", "nightly")
    with connected_fleet(2) as fleet:
        first, second = fleet.members
        treadle.get(pinned(treadle.remote(lambda: 1), first).remote())
        eventually(lambda: "nightly" in run("jobs", "--all", f"--address={second.address}"))
        first.freeze()
        treadle.get(pinned(treadle.remote(lambda: 1), second).remote())
        first.thaw()
        treadle.get(pinned(treadle.remote(lambda: 1), first).remote())
        treadle.shutdown()
        eventually(lambda: not first.workers())
        log = eventually(lambda: "job succeeded" in (log := run("logs", "--job=nightly")) and log)
        assert "job lost" not in log


def test_a_cluster_with_a_silent_node_can_be_stopped_if_its_history_is_on_a_lasting_disk():
    with Fleet() as fleet:
        silent, lasting = fleet.start(2, history_dir=fleet.folder / "history")
        silent.freeze()
        run_jobs(lasting)
        os.kill(lasting.pid, signal.SIGTERM)
        eventually(lambda: not lasting.is_running(), WITHIN_S)
        fleet.kill(silent)
        assert_remembers_jobs(fleet.restart(lasting, seeds=None))


def test_a_node_that_wakes_after_its_driver_has_moved_and_exited_does_not_log_a_crash():
    with Fleet() as fleet:
        [first], [second] = fleet.start(resources="first=1"), fleet.start(resources="second=1")
        program = f"""
            treadle.init({first.address!r})
            for where in "first", "second":
                say(treadle.get(treadle.remote(resources={{where: 1}})(lambda: 1).remote()))
                input()
        """
        with driver(program, os.environ | {"TREADLE_JOB_NAME": "nightly"}) as nightly:
            nightly.hear()
            eventually(lambda: history_at(second) == {"nightly": "running"})
            first.freeze()
            nightly.process.communicate("\n\n")
            assert nightly.process.returncode == 0
        time.sleep(2)
        first.thaw()
        time.sleep(5)
        log = run("logs", "--job=nightly", "--address", second.address)
        assert "job succeeded" in log and "job lost" not in log and "job failed" not in log


@pytest.mark.parametrize(("is_paused", "seconds"), [(False, 8), (True, 25)])
def test_a_submitted_job_is_stopped_although_its_driver_hears_of_that_before_its_node(is_paused, seconds, tmp_path):
    need(networked=True)
    (tmp_path / "program.py").write_text(
        "import pathlib, time, treadle\n"
        "nap = treadle.remote(num_cpus=0, scheduling_strategy='SPREAD')(lambda: time.sleep(1))\n"
        "while True:\n"
        "    treadle.get([nap.remote() for _ in range(3)])\n"
        "    pathlib.Path('started').touch()\n"
    )
    with Fleet(networked=True) as fleet:
        home, other, _ = fleet.start(3)
        job = submit(
            "nightly", f"cd {tmp_path}; python program.py; sleep 0.5; touch published", "--address", home.address
        )
        eventually((tmp_path / "started").exists)
        time.sleep(5)
        freeze(home.pid) if is_paused else fleet.cut_off(home)
        heal_at = time.monotonic() + seconds
        run("stop", job, "--address", other.address)
        time.sleep(max(0, heal_at - time.monotonic()))
        os.kill(home.pid, signal.SIGCONT) if is_paused else fleet.heal()
        eventually(lambda: past_job(job, "--address", home.address)["outcome"] not in ("running", "lost"), WITHIN_S)
        time.sleep(5)
        assert outcome(job, other) == "stopped" and not (tmp_path / "published").exists()
