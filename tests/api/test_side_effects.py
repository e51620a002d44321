"""The kernel tells a worker whether an attempt may have changed a file or started a process."""

import asyncio
import ctypes
import importlib
import mmap
import multiprocessing
import os
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import treadle

pytestmark = pytest.mark.treadle_only("Ray does not watch tasks")

FILE, PROCESS, THREAD, UNKNOWN = "changed a file", "started a process", "had a thread", "could not tell"
IO_URING_SETUP = 425


def effect_of(action):
    watch = treadle._native.EffectWatch()
    action()
    said = watch.describe()
    return said and next(kind for kind in (FILE, PROCESS, THREAD, UNKNOWN) if kind in said)


def in_a_worker(function, folder, **options):
    def run():
        os.chdir(folder)
        return function()

    return treadle.get(treadle.remote(max_retries=0, **options)(run).remote())


def on_a_thread(action):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(action).result()


def import_afresh():
    sys.dont_write_bytecode = False
    sys.path.insert(0, os.getcwd())
    assert Path(importlib.import_module("never_imported").__spec__.cached).exists()


def harmless_actions():
    def use_the_network():
        with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as link:
            link.sendall(b"x")

    actions = [
        lambda: np.random.default_rng().random((300, 300)) @ np.ones((300, 300)),
        lambda: pq.read_table("table.parquet"),
        lambda: np.memmap("table.parquet", mode="r").sum(),
        lambda: print("hello", flush=True),
        lambda: Path(os.devnull).write_text("nothing"),
        lambda: treadle.get(treadle.put(np.ones(3_000_000))),
        lambda: on_a_thread(lambda: asyncio.run(asyncio.sleep(0))),
        multiprocessing.get_context("fork").Lock,
        import_afresh,
        use_the_network,
    ]
    return [effect_of(action) for action in actions]


def test_computing_reading_printing_and_importing_are_no_effects(job, tmp_path):
    pq.write_table(pa.table({"a": range(1000)}), tmp_path / "table.parquet")
    (tmp_path / "never_imported.py").write_text("")
    assert set(in_a_worker(harmless_actions, tmp_path, runtime_env={"working_dir": str(tmp_path)})) == {None}


def test_bytecode_may_have_a_folder_of_its_own(job, tmp_path):
    def run():
        sys.pycache_prefix = str(tmp_path / "compiled")
        return effect_of(import_afresh)

    (tmp_path / "never_imported.py").write_text("")
    assert in_a_worker(run, tmp_path) is None


def changes_to_files():
    actions = [
        lambda: Path("a").write_text("a"),
        lambda: pq.write_table(pa.table({"a": [1]}), "table.parquet"),
        lambda: os.mkdir("folder"),
        lambda: os.makedirs("folder", exist_ok=True),
        lambda: os.rmdir("folder"),
        lambda: os.rename("a", "b"),
        lambda: os.truncate("b", 0),
        lambda: os.chmod("b", 0o600),
        lambda: os.utime("b"),
        lambda: os.link("b", "c"),
        lambda: os.symlink("b", "d"),
        lambda: os.unlink("b"),
        lambda: ctypes.CDLL(None).mkfifo(b"fifo", 0o600),
        lambda: Path("result.pyc").write_text(""),
        lambda: Path("__pycache__/result").write_text(""),
    ]
    return [(effect_of(action), effect_of(int)) for action in actions]


def test_each_change_to_a_file_counts_against_its_own_attempt_only(job, tmp_path):
    (tmp_path / "__pycache__").mkdir()
    assert set(in_a_worker(changes_to_files, tmp_path)) == {(FILE, None)}
    assert in_a_worker(lambda: effect_of(lambda: on_a_thread(Path("e").touch)), tmp_path) == FILE


def writes_through_what_was_opened_earlier():
    with open("a", "w+b", buffering=0) as file:
        yield effect_of(lambda: (file.write(b"abc"), file.close()))
    with open("a", "r+b") as file:
        # Python's own mappings keep a descriptor.
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, 3, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), None)
    yield effect_of(lambda: (ctypes.memset(address, 0, 3), libc.munmap(ctypes.c_void_p(address), 3)))
    yield effect_of(int)


def test_a_descriptor_or_a_mapping_from_before_the_attempt_counts(job, tmp_path):
    assert in_a_worker(lambda: list(writes_through_what_was_opened_earlier()), tmp_path) == [FILE, FILE, None]
    assert (tmp_path / "a").read_bytes() == bytes(3)


def processes_and_threads():
    yield effect_of(lambda: subprocess.run(["true"], check=True))
    yield effect_of(lambda: os.waitpid(os.fork() or os._exit(0), 0))
    with subprocess.Popen("cat > copy", shell=True, stdin=subprocess.PIPE) as helper:
        yield effect_of(lambda: helper.stdin.write(b"abc"))
    yield effect_of(int)
    later = threading.Timer(600, int)
    yield effect_of(later.start)
    later.cancel()
    later.join()
    yield effect_of(lambda: ctypes.CDLL(None).syscall(IO_URING_SETUP, 0, None))


def test_processes_unfinished_threads_and_opaque_calls_count(job, tmp_path):
    expected = [PROCESS, PROCESS, PROCESS, None, THREAD, UNKNOWN]
    assert in_a_worker(lambda: list(processes_and_threads()), tmp_path) == expected
    assert (tmp_path / "copy").read_bytes() == b"abc"


def test_a_process_that_is_refused_the_filter_cannot_tell(job, tmp_path):
    def run():
        effect_of(int)  # The kernel allows only one listener, so a child of this worker is refused.
        program = "from treadle import _native; print(_native.EffectWatch().describe())"
        return subprocess.check_output([sys.executable, "-c", program], text=True)

    assert UNKNOWN in in_a_worker(run, tmp_path)


def test_a_job_that_does_not_ask_gets_no_filter(job, tmp_path):
    def restrictions():
        lines = Path("/proc/self/status").read_text().splitlines()
        return [line for line in lines if line.startswith(("Seccomp", "NoNewPrivs"))]

    assert in_a_worker(restrictions, tmp_path) == restrictions()
