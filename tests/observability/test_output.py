"""What tasks print reaches their driver."""

import ctypes
import os
import re
import resource
import subprocess
import sys

import pytest

import treadle
from support import eventually
from support.tasks import on
from treadle.exceptions import WorkerCrashedError

pytestmark = pytest.mark.treadle_only("Ray's labels and thinning differ, and it reads its workers' files at leisure")


@treadle.remote
def speak(text, end="\n"):
    print(text, end=end)
    return os.getpid()


def log_of(node):
    return (node.folder / "output.log").read_text()


def await_logged(node, text, times=1):
    """A thread of the node writes the log, and no result waits for that disk."""
    eventually(lambda: log_of(node).count(text) == times)


def test_lines_are_labelled_and_have_been_shown_by_the_time_the_job_ends(job, shared_cluster, capsys):
    node = shared_cluster.list_all_nodes()[1]
    pid = treadle.get(on("b", speak).remote("one\ntwo", end=""))
    treadle.shutdown()
    label = f"(speak pid={pid}, node={node.address})"
    assert capsys.readouterr().out == f"{label} one\n{label} two\n"
    await_logged(node, f"{label} one\n{label} two\n")


def test_standard_error_c_code_and_child_processes_are_heard(job, capsys):
    @treadle.remote
    def chorus():
        print("from python", file=sys.stderr)
        ctypes.CDLL(None).puts(b"from c")
        subprocess.run("echo from a child > /dev/stdout", shell=True, check=True)
        os.write(1, b"not text: \xff\n")

    treadle.get(chorus.remote())
    treadle.shutdown()
    out, err = capsys.readouterr()
    assert re.findall(r"\) (.*)", out) == ["from c", "from a child", "not text: \ufffd"]
    assert re.findall(r"\) (.*)", err) == ["from python"]


def test_a_running_actor_and_a_nested_task_are_heard(job, gate, capsys):
    @treadle.remote
    class Talker:
        def talk(self):
            treadle.get(speak.remote("nested"))
            print("still running")
            gate.hold()

    talking, heard = Talker.remote().talk.remote(), []
    eventually(lambda: heard.extend(capsys.readouterr().out.splitlines()) or len(heard) == 2)
    assert sorted(re.sub(r" pid=.*\)", "", line) for line in heard) == ["(Talker still running", "(speak nested"]
    gate.open()
    treadle.get(talking)


def test_many_brief_tasks_lose_no_line(job, capsys):
    treadle.get([speak.remote(number) for number in range(900)])
    treadle.shutdown()
    assert sorted(int(line.split()[-1]) for line in capsys.readouterr().out.splitlines()) == list(range(900))


def test_a_flood_is_rate_limited_and_counted_and_the_log_has_it_all(job, shared_cluster, capsys):
    treadle.get(on("c", speak).remote("\n".join(f"flood {number}" for number in range(50_000))))
    treadle.shutdown()
    out, err = capsys.readouterr()
    shown, omitted = out.count("\n"), sum(int(n.replace(",", "")) for n in re.findall(r"([\d,]+) more lines", err))
    assert 1000 <= shown < 10_000
    assert shown + omitted == 50_000
    await_logged(shared_cluster.list_all_nodes()[2], ") flood ", times=50_000)


def test_workers_that_print_at_once_do_not_tear_each_others_lines(cluster, gate):
    @treadle.remote
    def chant():
        gate.hold()
        print("warp and weft\n" * 10_000, end="")

    node = cluster.add_node(num_cpus=4)
    cluster.connect()
    chants = [chant.remote() for _ in range(4)]
    gate.wait_for(4)
    gate.open()
    treadle.get(chants)
    await_logged(node, "\n", times=40_000)
    assert len(re.findall(r"^\(chant pid=\d+, node=[\d.:]+\) warp and weft$", log_of(node), re.MULTILINE)) == 40_000


def test_the_driver_rate_limits_what_many_workers_send_together(job, capsys):
    short_lived = treadle.remote(max_calls=1)(lambda: print("line\n" * 999, end=""))
    treadle.get([short_lived.remote() for _ in range(60)])
    treadle.shutdown()
    out, err = capsys.readouterr()
    omitted = sum(int(n.replace(",", "")) for n in re.findall(r"\(treadle\) ... ([\d,]+) more lines", err))
    assert omitted > 0
    assert out.count("\n") + omitted == 60 * 999


def test_log_to_driver_off_keeps_lines_in_the_log(shared_cluster, capfd):
    with treadle.init(address=shared_cluster.address, log_to_driver=False):
        treadle.get(on("a", speak).remote("hushed"))
    await_logged(shared_cluster.list_all_nodes()[0], "hushed")
    assert "hushed" not in "".join(capfd.readouterr())


def test_an_embedded_nodes_lines_are_shown_once(capfd):
    with treadle.init(num_cpus=1):
        treadle.get(speak.remote("once"))
    assert "".join(capfd.readouterr()).count("once") == 1


def test_names_and_lines_cannot_control_the_terminal(job, capsys):
    treadle.get(speak.options(name="a\n\x1b[2Jb").remote("10%\r100% \x1b]0;title\x07 \x1b[31mred"))
    treadle.shutdown()
    out = capsys.readouterr().out
    assert out.startswith(r"('a\n\x1b[2Jb' pid=")
    assert out.endswith(") 100% \\x1b]0;title\\x07 \x1b[31mred\x1b[0m\n")


def test_a_crashing_workers_last_output_is_shown_or_is_in_its_error(job, capsys):
    @treadle.remote(max_retries=0)
    def crash(number):
        os.write(2, f"last words {number}.\n".encode())
        os._exit(3)

    heard = []
    for number in range(10):
        with pytest.raises(WorkerCrashedError) as raised:
            treadle.get(crash.remote(number))
        heard.append(str(raised.value))
    treadle.shutdown()
    heard.append(capsys.readouterr().err)
    assert set(re.findall(r"last words (\d)", "".join(heard))) == set("0123456789")


def test_a_workers_warning_reaches_the_driver(job, capsys):
    impossible = speak.options(resources={"unobtainium": 1})
    _waiting = treadle.remote(lambda: treadle.get(impossible.remote(""))).remote()
    eventually(lambda: "unobtainium" in capsys.readouterr().err)


def test_a_task_that_has_run_out_of_descriptors_can_still_print(job, capsys):
    @treadle.remote(max_calls=1)
    def starved():
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
        for _ in range(100):
            print("more than a pipe holds " * 100)

    treadle.get(starved.remote(), timeout=20)
    treadle.shutdown()
    assert capsys.readouterr().out.count("\n") == 100
