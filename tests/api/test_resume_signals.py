"""A signal that a named run's task handles ends the calls that it would end in any other task, and no others."""

import pytest

from support.runs import named_run

pytestmark = pytest.mark.treadle_only("Ray cannot resume a job")


@pytest.fixture
def run(shared_cluster, tmp_path):
    with named_run(shared_cluster.address, tmp_path) as run:
        yield run


def test_a_signal_fails_no_call_on_a_file(run):
    script = """
        import ctypes
        def look():
            signal.signal(signal.SIGALRM, lambda *_: None)
            libc, failures = ctypes.CDLL(None), 0
            signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
            for _ in range(1000):
                failures += libc.access(b"nightly.py", 0) + libc.close(libc.open(b"nightly.py", 0))
                os.mkdir("made"), os.rmdir("made")
            signal.setitimer(signal.ITIMER_REAL, 0)
            return failures
        print(treadle.get(treadle.remote(look).remote()))
    """
    assert run.live(script).stdout == "0\n"


def test_a_signal_still_ends_a_wait(run):
    script = """
        import fcntl, subprocess, threading
        def count_ended_waits():
            def on_alarm(_number, frame):
                if frame.f_code.co_name == "<lambda>":
                    raise TimeoutError
            os.mkfifo("pipe")
            (lock := threading.Lock()).acquire()
            fcntl.flock(_held := open("nightly.py"), fcntl.LOCK_EX)
            pair, child, ended = socket.socketpair(), subprocess.Popen(["cat"], stdin=subprocess.PIPE), 0
            waits = [
                lambda: os.read(os.pipe()[0], 1),
                lambda: pair[0].recv(1),
                lambda: lock.acquire(),
                lambda: os.waitpid(child.pid, 0),
                lambda: fcntl.flock(os.open("nightly.py", 0), fcntl.LOCK_EX),
                lambda: os.open("pipe", 0),
                lambda: time.sleep(1000),
            ]
            signal.signal(signal.SIGALRM, on_alarm)
            signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
            for wait in waits:
                try:
                    wait()
                except TimeoutError:
                    ended += 1
            signal.setitimer(signal.ITIMER_REAL, 0)
            child.communicate()
            return ended
        print(treadle.get(treadle.remote(count_ended_waits).remote()))
    """
    assert run.live(script).stdout == "7\n"
