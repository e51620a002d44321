"""As its job ends, a worker ends as a Python program does, so ordinary programs finish their work and succeed."""

import gzip

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Ray kills its workers with their job")

if not ON_RAY:
    from faultkit import Fleet

PRELUDE = """
import asyncio, atexit, concurrent.futures as futures, logging, logging.handlers, multiprocessing
import os, queue, subprocess, sys, threading, time, treadle
path = sys.argv[1]
def write():
    with open(path, "w") as file:
        file.write("done")
def write_late():
    time.sleep(1)
    write()
def upload():
    import fsspec.spec
    class Upload(fsspec.spec.AbstractBufferedFile):
        def _upload_chunk(self, final=False):
            with open(path, "wb") as file:
                file.write(self.buffer.getvalue())
    atexit.register(int)
    return Upload(None, path, "wb")
"""
# Each is the body of a function, which leads to the writing of the file.
OF_ANY_WORKER = {
    "thread pool": "sys.kept = futures.ThreadPoolExecutor(1); sys.kept.submit(time.sleep, 1); sys.kept.submit(write)",
    "process pool": """
sys.kept = futures.ProcessPoolExecutor(1)
sys.kept.submit(os.system, f"sleep 1; printf done > {path}")""",
    "child": "multiprocessing.get_context('fork').Process(target=write_late).start()",
    "subprocess": "subprocess.Popen(f'sleep 0.2; printf done > {path}', shell=True)",
    "ended at exit": "it = subprocess.Popen(['sleep', '600']); atexit.register(lambda: (it.kill(), write()))",
    "manager": "sys.kept = multiprocessing.Manager(); sys.kept.dict(a=1); write()",
    "joblib": "import joblib; joblib.Parallel(2)(joblib.delayed(abs)(it) for it in range(9)); write()",
    "scikit-learn": """
from sklearn import datasets, ensemble, model_selection
forest = ensemble.RandomForestClassifier(5, n_jobs=2)
model_selection.cross_val_score(forest, *datasets.load_iris(return_X_y=True), n_jobs=2)
write()""",
}
OF_A_FUNCTION = {
    "thread": "threading.Thread(target=write_late).start()",
    "after the main thread": "threading.Thread(target=lambda: (threading.main_thread().join(), write())).start()",
    "thread that uses a pool": "threading.Timer(1, lambda: futures.ThreadPoolExecutor().submit(write_late)).start()",
    "thread that runs a task": "threading.Timer(1, lambda: treadle.get(treadle.remote(write).remote())).start()",
    "exit handler": "atexit.register(write)",
    "open file": "sys.kept = open(path, 'w'); sys.kept.write('done')",
    "file opened beside another": "with open(os.devnull): sys.kept = open(path, 'w'); sys.kept.write('done')",
    "frozen file": "import gc; sys.kept = open(path, 'w'); sys.kept.write('done'); gc.freeze()",
    "logging": """
target = logging.FileHandler(path, delay=True)
target.terminator = ""
listener = logging.handlers.QueueListener(records := queue.Queue(), logging.handlers.MemoryHandler(9, target=target))
listener.start()
atexit.register(listener.stop)
logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
logging.warning("done")""",
}


@pytest.fixture
def submit(tmp_path):
    def submit(program):
        with Fleet(cpus=2) as fleet:
            [node] = fleet.start()
            done = attempt("submit", "--address", node.address, "python", "-c", PRELUDE + program, tmp_path / "out")
        assert done.returncode == 0, done
        return tmp_path / "out"

    return submit


def function(body):
    return "def work(*_):\n" + "".join(f"    {line}\n" for line in body.splitlines())


@pytest.mark.parametrize("name", OF_ANY_WORKER | OF_A_FUNCTION)
def test_what_a_function_has_left_is_finished(name, submit):
    program = function((OF_ANY_WORKER | OF_A_FUNCTION)[name]) + "treadle.get(treadle.remote(work).remote())"
    assert submit(program).read_text() == "done"


@pytest.mark.parametrize("ending", ["pass", "del actor"])
@pytest.mark.parametrize("name", OF_ANY_WORKER)
def test_what_an_actor_has_left_is_finished(name, ending, submit):
    use = "actor = treadle.remote(type('Actor', (), {'work': work})).remote(); treadle.get(actor.work.remote())"
    assert submit(f"{function(OF_ANY_WORKER[name])}{use}; {ending}").read_text() == "done"


def test_tasks_that_wait_for_their_work_leave_nothing_although_their_workers_crash(submit):
    program = """
import joblib
def kept(kind):
    return vars(sys).get(kind.__name__) or vars(sys).setdefault(kind.__name__, kind(2))
def with_pool():
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.map(abs, range(9))
USES = [
    lambda: list(kept(futures.ThreadPoolExecutor).map(abs, range(9))),
    lambda: list(futures.ThreadPoolExecutor(2).map(abs, range(9))),
    lambda: list(kept(futures.ProcessPoolExecutor).map(abs, range(9))),
    lambda: joblib.Parallel(2)(joblib.delayed(abs)(it) for it in range(9)),
    lambda: joblib.Parallel(2, prefer="threads")(joblib.delayed(abs)(it) for it in range(9)),
    lambda: subprocess.run("echo row | cat", shell=True, capture_output=True),
    lambda: asyncio.run(asyncio.to_thread(int)),
    with_pool,
]
@treadle.remote(max_retries=-1)
def work(number):
    if number % 25 == 24 and not os.path.exists(mark := f"{path}{number}"):
        open(mark, "w").close()
        os._exit(1)
    USES[number % len(USES)]()
    return number
assert treadle.get([work.remote(it) for it in range(200)]) == list(range(200))
write()
"""
    assert submit(program).read_text() == "done"


def test_a_parquet_writer_that_a_function_has_kept_is_closed(submit):
    import pyarrow.parquet

    body = """
import pyarrow.parquet
table = pyarrow.table({"number": [1, 2]})
sys.kept = pyarrow.parquet.ParquetWriter(path, table.schema)
sys.kept.write_table(table)"""
    assert (
        pyarrow.parquet.read_table(submit(function(body) + "treadle.get(treadle.remote(work).remote())")).num_rows == 2
    )


def test_a_left_thread_may_call_an_actor_that_is_still_in_use(submit):
    program = """
@treadle.remote(num_cpus=0)
class Writer:
    def give(self):
        self.pool = futures.ThreadPoolExecutor()
        self.pool.submit(write_late)
writer = Writer.remote()
treadle.get(treadle.remote(lambda it: threading.Timer(1, lambda: treadle.get(it.give.remote())).start()).remote(writer))
"""
    assert submit(program).read_text() == "done"


def test_an_actor_that_is_still_in_use_and_has_left_no_work_runs_nothing(submit):
    """Its buffer could overwrite what a retry has written."""
    program = """
@treadle.remote
class Writer:
    def begin(self):
        self.file = open(path, "w")
        self.file.write("stale")
        threading.Thread(target=time.sleep, args=[600]).start()
writer = Writer.remote()
treadle.get(writer.begin.remote())
write()
"""
    assert submit(program).read_text() == "done"


STALE_FILES = {
    "in a cycle": "cycle = [open(path, 'w')]; cycle.append(cycle); cycle[0].write('a stale buffer')",
    "compressed": "import gzip; cycle = [gzip.open(path, 'w')]; cycle.append(cycle); cycle[0].write(b'stale')",
    "kept": "sys.kept = open(path, 'w'); sys.kept.write('a stale buffer')",
    "kept gzip": """
import gzip
sys.kept = gzip.open(path, "wt")
sys.kept.write("stale")
atexit.register(sys.kept.close)""",
    "kept xz": "import lzma; sys.kept = lzma.open(path, 'a'); sys.kept.write(b'stale')",
    "kept zip": "import zipfile; sys.kept = zipfile.ZipFile(path, 'w'); sys.kept.writestr('name', 'stale')",
    "kept tar": "import tarfile; sys.kept = tarfile.open(path, 'w:gz')",
    "kept parquet": """
import pyarrow.parquet
sys.kept = pyarrow.parquet.ParquetWriter(path, (table := pyarrow.table({"number": [1]})).schema)
sys.kept.write_table(table)""",
    "upload in a cycle": "cycle = [upload()]; cycle.append(cycle); cycle[0].write(b'stale')",
    "kept upload": "sys.kept = upload(); sys.kept.write(b'stale'); atexit.register(sys.kept.close)",
    "kept gzip upload": "import gzip; sys.kept = gzip.open(upload(), 'wt'); sys.kept.write('stale')",
}


@pytest.mark.parametrize("ending", ["raise ValueError", "open(path + '.waits', 'w').close(); time.sleep(600)"])
@pytest.mark.parametrize("name", STALE_FILES)
def test_the_file_of_a_failed_task_does_not_overwrite_its_retrys(name, ending, submit):
    program = """
ref = treadle.remote(work).remote()
while not treadle.wait([ref], timeout=0.05)[0]:
    if os.path.exists(path + ".waits"):
        treadle.cancel(ref)
        treadle.wait([ref])
write()
"""
    assert submit(function(f"{STALE_FILES[name]}\n{ending}") + program).read_text() == "done"


ON_ONE_WORKER = """
def call(work, *arguments):
    ref = treadle.remote(num_cpus=2)(work).remote(*arguments)
    treadle.wait([ref])
"""


@pytest.mark.parametrize("name", ["kept", "kept gzip", "kept zip", "kept upload"])
def test_a_task_may_replace_the_writer_that_failed_attempts_have_kept(name, submit):
    program = "call(work); call(work); write(); call(lambda: delattr(sys, 'kept'))"
    assert submit(ON_ONE_WORKER + function(f"{STALE_FILES[name]}\nraise ValueError") + program).read_text() == "done"


@pytest.mark.parametrize("target", ["path", "upload()"])
def test_a_log_that_a_failed_task_has_opened_keeps_every_line(target, submit):
    program = f"""
import gzip
def work(number):
    if number == 0:
        sys.file = {target}
        sys.log = gzip.open(sys.file, "wt")
    print(number, file=sys.log)
    with open(os.devnull, "w") as sys.other:
        assert number % 2
for number in range(5):
    call(work, number)
"""
    assert gzip.decompress(submit(ON_ONE_WORKER + program).read_bytes()).split() == b"0 1 2 3 4".split()


def test_a_kept_file_is_finished_although_a_later_task_fails(submit):
    program = function("import gzip; sys.kept = gzip.open(path, 'wt'); sys.kept.write('done')")
    assert gzip.decompress(submit(f"{ON_ONE_WORKER}{program}call(work); call(lambda: 1 / 0)").read_bytes()) == b"done"


def test_the_executor_of_a_cancelled_task_is_not_waited_for(submit):
    program = """
def work():
    futures.ThreadPoolExecutor().submit(lambda: (write(), time.sleep(15), os.remove(path))).result()
ref = treadle.remote(work).remote()
while not os.path.exists(path):
    time.sleep(0.05)
treadle.cancel(ref)
treadle.wait([ref])
"""
    assert submit(program).exists()


def test_work_that_a_coroutine_begins_after_the_last_call_is_finished(submit):
    program = """
@treadle.remote
class Uploader:
    async def start(self):
        self.task = asyncio.create_task(self.upload())
    async def upload(self):
        await asyncio.sleep(0.5)
        await asyncio.to_thread(lambda: (open(path, "w").close(), write_late()))
uploader = Uploader.remote()
treadle.get(uploader.start.remote())
while not os.path.exists(path):
    time.sleep(0.05)
"""
    assert submit(program).read_text() == "done"
