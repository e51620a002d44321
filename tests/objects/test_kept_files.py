"""A file that a task keeps open is finished, or its job fails. One to which an exit would add nothing fails no job."""

import gzip
import subprocess
import sys
import sysconfig

import pyarrow.fs
import pytest

from support import ON_RAY
from support.command import attempt
from support.minio import minio

pytestmark = pytest.mark.treadle_only("Ray kills its workers with their job")

if not ON_RAY:
    from faultkit import Fleet

PRELUDE = """
import atexit, gzip, logging, os, resource, sqlite3, sys, tempfile, time, treadle, zipfile
path = sys.argv[1]
def upload(fails=False):
    import fsspec.spec, socket
    class Upload(fsspec.spec.AbstractBufferedFile):
        def _upload_chunk(self, final=False):
            if fails:
                raise RuntimeError("the bucket is away")
            with open(path, "wb") as file:
                file.write(self.buffer.getvalue())
    sys.connection = socket.socketpair()
    return Upload(None, path, "wb")
def fill_disk():
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
def call(work, *arguments):
    ref = treadle.remote(num_cpus=1, max_retries=0)(work).remote(*arguments)
    treadle.wait([ref])
    return ref
"""
CRASH = "treadle.get(call(work)); call(lambda: os._exit(1))"
OWED = {
    "plain": "sys.kept = open(path, 'w'); sys.kept.write('row')",
    "gzip": "sys.kept = gzip.open(path, 'wb'); sys.kept.write(b'row')",
    "appended gzip": "sys.kept = gzip.open(path, 'at'); sys.kept.write('row')",
    "appended zip": "sys.kept = zipfile.ZipFile(open(path, 'ab'), 'w'); sys.kept.writestr('name', 'row')",
    "native": "import pyarrow; sys.kept = pyarrow.output_stream(path, compression='gzip'); sys.kept.write(b'row')",
    "appended native": """
import pyarrow.fs
sys.kept = pyarrow.fs.LocalFileSystem().open_append_stream(path, compression="gzip")
sys.kept.write(b"row")""",
    "upload": "sys.kept = upload(); sys.kept.write(b'row')",
    "one of many": "others = [open(os.devnull) for _ in range(100)]; sys.kept = gzip.open(path, 'wb')",
}
LOGS = {
    "appended": "sys.kept = open(path, 'a'); sys.kept.write('row')",
    "printed": "sys.stdout = open(path, 'a'); print('row')",
    "descriptor": "os.write(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), b'row')",
    "logging": "logging.getLogger().addHandler(logging.FileHandler(path, 'w')); logging.warning('row')",
    "mapping": "import numpy; sys.kept = numpy.memmap(path, mode='w+', shape=3); sys.kept[:] = list(b'row')",
    "sqlite": "sys.kept = sqlite3.connect(path); sys.kept.execute('create table row (a)')",
    "sqlite's log": """
sys.kept = sqlite3.connect(path + ".db")
sys.kept.executescript("pragma journal_mode=wal; create table row (a)")
with open(path, "w") as file: file.write("row")""",
    "scratch": "sys.kept = tempfile.NamedTemporaryFile(dir=os.path.dirname(path)); open(path, 'w').write('row')",
}


def function(body):
    return "def work(*_):\n" + "".join(f"    {line}\n" for line in body.splitlines())


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


@pytest.fixture
def run(out):
    def run(body, program, status):
        source = f"{PRELUDE}{function(body)}treadle.init(num_cpus=1)\n{program}"
        done = subprocess.run([sys.executable, "-c", source, out], capture_output=True, text=True, check=False)
        assert done.returncode == status, done.stderr
        return done.stderr

    return run


@pytest.mark.parametrize("name", OWED)
def test_a_crash_fails_the_job_that_has_kept_a_file(name, run, out):
    assert str(out) in run(OWED[name], CRASH, 75)


@pytest.mark.parametrize("name", OWED)
def test_a_file_that_a_later_task_closes_is_no_longer_owed(name, run):
    run(OWED[name], "treadle.get([call(work), call(lambda: sys.kept.close())]); call(lambda: os._exit(1))", 0)


@pytest.mark.parametrize("name", LOGS)
def test_a_crash_costs_a_log_nothing(name, run, out):
    run(LOGS[name], CRASH, 0)
    assert b"row" in out.read_bytes()


def test_a_log_has_the_lines_of_brief_tasks_that_ran_before_a_crash(run, out):
    body = "if _[0] == 1500: sys.kept = open(path, 'a')\nif _[0] >= 1500: sys.kept.write('row')"
    body += "\nif _[0] == 2999: time.sleep(0.5); os._exit(1)"
    program = "task = treadle.remote(max_retries=0)(work)\nrefs = [task.remote(it) for it in range(3000)]\n"
    run(body, program + "treadle.get(refs[:-1]); treadle.wait(refs[-1:])", 0)
    assert out.read_text() == "row" * 1499


def test_a_log_that_is_wrapped_later_is_owed(run):
    wrap = "call(lambda: setattr(sys, 'over', gzip.GzipFile(fileobj=sys.kept)))"
    run("sys.kept = open(path, 'ab')", f"call(work); {wrap}; call(lambda: os._exit(1))", 75)


def test_the_file_of_a_task_that_fails_or_crashes_is_not_owed(run):
    program = "call(work, 0); call(lambda: os._exit(1)); call(work, 1)"
    run("file = gzip.open(path, 'wb')\nif _[0]: os._exit(1)\nraise ValueError", program, 0)


def test_a_busy_worker_has_a_moment_to_finish_its_file(run, out):
    busy = "treadle.remote(lambda: (os.mkdir(path + '.busy'), time.sleep(1))).remote()"
    run(OWED["gzip"], f"call(work); {busy}\nwhile not os.path.exists(path + '.busy'): time.sleep(0.01)", 0)
    assert gzip.decompress(out.read_bytes()) == b"row"


@pytest.mark.parametrize("name", ["native", "appended native"])
def test_a_native_writer_is_finished(name, run, out):
    run(OWED[name] + "\nsys.kept = {'by name': (sys.kept,)}", "call(work); call(lambda: 1 / 0)", 0)
    assert gzip.decompress(out.read_bytes()) == b"row"


def test_a_failed_tasks_native_writer_does_not_spoil_its_retrys_file(run, out):
    run(OWED["native"] + "\nraise ValueError", "call(work); open(path, 'w').write('a retry'); call(lambda: 1)", 0)
    assert out.read_text() == "a retry"


def test_a_kept_upload_is_finished_although_a_later_task_fails(run, out):
    run(OWED["upload"], "call(work); call(lambda: 1 / 0)", 0)
    assert out.read_bytes() == b"row"


def test_a_failed_task_may_write_at_an_offset_of_a_kept_file(run, out):
    """So does HDF5, whose descriptor is explained by no more than that some native writer is open."""
    body = "import pyarrow; sys.stream = pyarrow.output_stream(path + '.gz')\n"
    body += "sys.kept = os.open(path, os.O_RDWR | os.O_CREAT); os.pwrite(sys.kept, b'a', 0)"
    later = "call(lambda: os.pwrite(sys.kept, b'b', 1) / 0); treadle.get(call(lambda: os.pwrite(sys.kept, b'c', 2)))"
    run(body, f"call(work); {later}", 0)
    assert out.read_text() == "abc"


LAST_WRITES = {
    "plain": OWED["plain"] + "; fill_disk()",
    "log": LOGS["appended"] + "; fill_disk()",
    "gzip": OWED["gzip"] + "; fill_disk()",
    "closed at exit": OWED["gzip"] + "; atexit.register(sys.kept.close); atexit.register(fill_disk)",
    "upload": "sys.kept = upload(fails=True); sys.kept.write(b'row')",
    "upload closed at exit": "sys.kept = upload(fails=True); atexit.register(sys.kept.close)",
    "parquet": """
import pyarrow.parquet
sys.kept = pyarrow.parquet.ParquetWriter(path, (table := pyarrow.table({"number": [1]})).schema)
sys.kept.write_table(table)
fill_disk()""",
}
USERS = {
    "function": "treadle.get(call(work))",
    "actor": "treadle.get(treadle.remote(type('Actor', (), {'work': work})).remote().work.remote())",
}


@pytest.mark.parametrize("user", USERS)
@pytest.mark.parametrize("name", LAST_WRITES)
def test_a_last_write_that_fails_fails_the_job(name, user, run):
    assert "could not finish" in run(LAST_WRITES[name], USERS[user], 75)


def test_a_native_writers_last_write_that_fails_fails_the_job(run):
    assert "could not finish" in run(OWED["native"] + "; fill_disk()", USERS["function"], 75)


@pytest.mark.parametrize("user", USERS)
@pytest.mark.parametrize(("seconds", "status"), [(2, 0), (600, 75)])
def test_exit_handlers_that_are_cut_short_fail_the_job(user, seconds, status, run):
    run(f"atexit.register(time.sleep, {seconds})", USERS[user], status)


@pytest.mark.parametrize("then", ["pass", "call(lambda: delattr(sys, 'kept'))"])
def test_a_kept_file_does_not_spoil_what_has_been_written_there_since(then, run, out):
    program = f"call(work); open(path, 'w').write('a rerun'); {then}"
    assert "has written that file since" in run(OWED["gzip"], program, 75)
    assert out.read_text() == "a rerun"


def test_a_kept_plain_file_has_nothing_left_to_write_over_a_reruns(run, out):
    run(OWED["plain"], "call(work); open(path, 'w').write('a rerun')", 0)
    assert out.read_text() == "a rerun"


@pytest.mark.parametrize(("body", "status"), [(OWED["gzip"], 75), (LOGS["appended"], 0)], ids=["gzip", "log"])
def test_a_lost_machine_fails_a_submitted_job_only_for_a_file_that_is_owed(body, status, out):
    program = """
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy
import signal
[other] = [it["NodeID"] for it in treadle.nodes() if it["Resources"].get("other")]
treadle.get(treadle.remote(scheduling_strategy=NodeAffinitySchedulingStrategy(other, False))(work).remote())
os.kill(int(sys.argv[2]), signal.SIGKILL)
while sum(it["Alive"] for it in treadle.nodes()) > 1:
    time.sleep(0.1)
"""
    with Fleet(cpus=1) as fleet:
        [node], [other] = fleet.start(), fleet.start(resources="other=1")
        source = PRELUDE + function(body) + "treadle.init()" + program
        done = attempt("submit", "--address", node.address, "python", "-c", source, out, str(other.pid))
    assert done.returncode == status, done


@pytest.mark.parametrize("count", [100, 300, 700])
def test_a_file_with_a_high_descriptor_is_owed(count, run, out):
    body = f"others = [open(os.devnull) for _ in range({count})]; {OWED['gzip']}"
    assert str(out) in run(body, CRASH, 75)
    run(body, "call(work)", 0)
    assert gzip.decompress(out.read_bytes()) == b"row"


def test_a_file_that_a_brief_task_opens_in_a_batch_is_owed(run, out):
    """No later task ends, and the worker keeps no more objects than it did."""
    body = "if _[0] == 1490: os.close(os.open(path, os.O_WRONLY))\n"
    body += "if _[0] == 1500: first = os.dup(0); sys.kept = os.open(path, os.O_WRONLY); os.close(first)\n"
    body += "if _[0] == 1501: time.sleep(0.5); os._exit(1)"
    out.touch()
    program = "task = treadle.remote(max_retries=0)(work)\nrefs = [task.remote(it) for it in range(3000)]\n"
    assert str(out) in run(body, program + "treadle.get(refs[:1501]); treadle.wait(refs[1501:1502])", 75)


EXTENSION = """
#include <Python.h>
#include <fcntl.h>
static int kept = -1;
static void finish(int file) { write(file, "row", 3); close(file); }
static void finish_kept(void) { finish(kept); }
typedef struct { PyObject_HEAD int file; } Writer;
static int init(Writer *self, PyObject *arguments, PyObject *_) {
    const char *path;
    if (!PyArg_ParseTuple(arguments, "s", &path)) return -1;
    return (self->file = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0600)) < 0;
}
static void dealloc(Writer *self) { finish(self->file); PyObject_Free(self); }
static PyObject *keep(PyObject *_, PyObject *path) {
    kept = open(PyUnicode_AsUTF8(path), O_WRONLY | O_CREAT | O_TRUNC, 0600);
    return PyLong_FromLong(atexit(finish_kept));
}
static PyType_Slot slots[] = {{Py_tp_init, init}, {Py_tp_dealloc, dealloc}, {0}};
static PyType_Spec spec = {"builtins.Writer", sizeof(Writer), 0, Py_TPFLAGS_DEFAULT, slots};
static PyMethodDef methods[] = {{"keep", keep, METH_O}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "native", NULL, -1, methods};
PyMODINIT_FUNC PyInit_native(void) {
    PyObject *module = PyModule_Create(&definition);
    PyModule_AddObject(module, "Writer", PyType_FromSpec(&spec));
    return module;
}
"""
WITHOUT_CLOSE = {
    "module": "sys.kept = Writer(path)",
    "global": "global kept; kept = Writer(path)",
    "containers": "sys.kept = {'by name': [(Writer(path),)]}",
    "attribute": "sys.kept = type('Holder', (), {})(); sys.kept.writer = Writer(path)",
    "slot": "sys.kept = type('Holder', (), {'__slots__': ['writer']})(); sys.kept.writer = Writer(path)",
    "class": "sys.kept = type('Holder', (), {'writer': Writer(path)})",
    "closure": "writer = Writer(path); sys.kept = lambda: writer",
    "default": "sys.kept = lambda writer=Writer(path): writer",
    "method": "sys.kept = Writer(path).__repr__",
    "cache": "import functools; sys.kept = functools.lru_cache(Writer); sys.kept(path)",
    "generator": "sys.kept = (it for it in [Writer(path)]); next(sys.kept)",
    "thread's": "import threading; sys.kept = threading.local(); sys.kept.writer = Writer(path)",
    "finalizer": "sys.kept = type('Holder', (), {'__del__': lambda _, it=os.open(path, 65): os.write(it, b'row')})()",
    "static": "keep(path)",
    "beside arrow's": "import pyarrow; sys.kept = Writer(path), pyarrow.OSFile(path + '.arrow', 'w')",
}


@pytest.fixture(scope="module")
def native(tmp_path_factory):
    """Imports an extension whose writers are finished only by their destructors."""
    folder = tmp_path_factory.mktemp("extension")
    command = ["cc", "-shared", "-fPIC", "-w", f"-I{sysconfig.get_path('include')}", "-xc", "-o", folder / "native.so"]
    subprocess.run([*command, "-"], input=EXTENSION, text=True, check=True)
    return f"sys.path.append({str(folder)!r}); from native import Writer, keep\n"


@pytest.mark.parametrize("name", WITHOUT_CLOSE)
def test_a_native_writer_that_has_no_close_is_finished(name, native, run, out):
    assert "Traceback" not in run(native + WITHOUT_CLOSE[name], USERS["function"], 0)
    assert out.read_text() == "row"


@pytest.mark.parametrize("name", ["global", "static"])
def test_so_is_a_dropped_actors(name, native, run, out):
    run(native + WITHOUT_CLOSE[name], USERS["actor"], 0)
    assert out.read_text() == "row"


@pytest.mark.parametrize(("ending", "status"), [("pass", 75), ("raise ValueError", 0)])
def test_such_a_writer_spoils_no_rerun_and_holds_up_no_other(ending, status, native, run, out):
    body = f"{native}if _: sys.other = Writer(path + '.other'); return\nsys.kept = Writer(path); {ending}"
    run(body, "call(work); open(path, 'w').write('a rerun')" + "; call(work, 1)" * (status == 0), status)
    assert out.read_text() == "a rerun"
    assert status or out.with_suffix(".other").read_text() == "row"


@pytest.mark.parametrize("user", USERS)
def test_a_descriptor_that_has_no_buffer_fails_no_exit(user, run, out):
    body = "import numpy, pandas, pyarrow.dataset; pandas.DataFrame({'number': [1]}).to_parquet(path)\n"
    body += "tempfile.mkstemp(dir=os.path.dirname(path)); os.open(path + '.lock', os.O_RDWR | os.O_CREAT)"
    assert not run(body, USERS[user] + "; open(path + '.lock', 'w').write('another holder')", 0)


IN_A_CHILD = (
    "import multiprocessing as mp; child = mp.get_context('fork').Process(target=work); child.start(); child.join()"
)


@pytest.mark.parametrize(
    ("key", "program", "status", "is_there"),
    [
        ("rows", "call(work)", 75, False),
        ("rows.gz", "call(work)", 75, False),
        ("rows", "call(work); call(lambda: sys.kept.close())", 0, True),
        ("rows", CRASH, 0, False),
        ("rows", f"treadle.shutdown(); {IN_A_CHILD}; sys.exit(child.exitcode)", 0, False),
    ],
    ids=["kept", "compressed", "closed", "crash", "multiprocessing"],
)
def test_a_bare_stream_of_arrows_is_found_by_the_exit(key, program, status, is_there, run, tmp_path):
    with minio(tmp_path) as server:
        options = {"access_key": server["key"], "secret_key": server["secret"], "region": "us-east-1"}
        options["endpoint_override"] = server["endpoint_url"]
        store = pyarrow.fs.S3FileSystem(**options, allow_bucket_creation=True)
        store.create_dir("lake")
        body = f"import pyarrow.fs; sys.kept = pyarrow.fs.S3FileSystem(**{options}).open_output_stream('lake/{key}')"
        run(body + "; sys.kept.write(b'row')", program, status)
        assert store.get_file_info(f"lake/{key}").is_file == is_there
