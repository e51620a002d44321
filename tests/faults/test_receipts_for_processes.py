"""A submitted job fails if work that a finished task has left is killed, whenever and by whomever."""

import pytest

from support import ON_RAY
from support.command import attempt

pytestmark = pytest.mark.treadle_only("Treadle's own command line")

if not ON_RAY:
    from faultkit import Fleet

PRELUDE = """
import multiprocessing, os, subprocess, sys, threading, time, treadle
folder, far_pid, far_address = sys.argv[1:]
far = treadle.remote(resources={"far": 1})
shell = far(lambda script: os.system(script))
crash = lambda: os.kill(int(far_pid), 9)
drain = lambda: os.system(f"treadle drain --timeout=0 {far_address}")

def wait_for(name):
    while not os.path.exists(f"{folder}/{name}"):
        time.sleep(0.05)
"""


@pytest.fixture
def check(tmp_path):
    with Fleet() as fleet:
        [near], [far] = fleet.start(), fleet.start(resources="far=1")

        def check(program, status, *options):
            arguments = [PRELUDE + program, tmp_path, far.pid, far.address]
            done = attempt("submit", "--address", near.address, *options, "python", "-c", *arguments)
            assert (done.returncode, "--kill-leftovers" in done.stderr) == (status, bool(status)), done

        yield check


def test_a_process_that_is_changing_its_program_counts(check, tmp_path):
    (script := tmp_path / "again").write_text('exec sh "$0"')
    for _ in range(8):
        check(f"treadle.get(shell.remote('sh {script} &'))", 75)


UPLOADS = {
    "child": "lambda: subprocess.Popen(['sleep', '600']).pid",
    "orphan": "lambda: os.system('sleep 600 &')",
    "thread": "lambda: threading.Thread(target=time.sleep, args=[600]).start()",
}
ENDLESS = "shell.remote(f'touch {folder}/began; sleep 600')"


@pytest.mark.parametrize("ending", ["crash()", "drain()", "pass"])
@pytest.mark.parametrize("upload", UPLOADS)
def test_work_counts_although_the_next_task_follows_at_once_and_is_cut_short(upload, ending, check):
    program = f"treadle.get(far({UPLOADS[upload]}).remote()); ref = {ENDLESS}; wait_for('began')"
    check(f"{program}; {ending}", 75)


def test_the_loss_of_work_in_a_crash_can_be_accepted(check):
    check(f"treadle.get(far({UPLOADS['child']}).remote()); crash()", 0, "--kill-leftovers")


@pytest.mark.parametrize("ending", ["crash()", "drain()"])
def test_the_process_of_a_call_that_is_cut_short_does_not_count(ending, check):
    program = """
class Shell:
    def run(self, script):
        subprocess.run(script, shell=True)
actor = far(Shell).options(max_concurrency=2).remote()
ref = actor.run.remote(f"touch {folder}/began; sleep 600")
wait_for("began")
treadle.get(actor.run.remote("true"))
"""
    check(program + ending, 0)


@pytest.mark.parametrize("ending", ["crash()", "pass"])
@pytest.mark.parametrize(
    "steps",
    [
        ["sys.it = subprocess.Popen(['sleep', '600'])", "sys.it.kill(); sys.it.wait()"],
        ["sys.it = threading.Timer(600, print); sys.it.start()", "sys.it.cancel(); sys.it.join()"],
        ["threading.Thread(target=time.sleep, args=[600], daemon=True).start()"],
        [
            "sys.threads = concurrent.futures.ThreadPoolExecutor(2); list(sys.threads.map(abs, [1, 2]))",
            "sys.processes = concurrent.futures.ProcessPoolExecutor(2); list(sys.processes.map(abs, [1, 2]))",
            "sys.pool = multiprocessing.Pool(2); sys.pool.map(abs, [1, 2])",
        ],
    ],
    ids=["ended process", "ended thread", "daemon thread", "pools"],
)
def test_what_has_ended_or_holds_no_work_does_not_count(steps, ending, check):
    steps = [f"import concurrent.futures, multiprocessing, subprocess, sys, threading, time; {it}" for it in steps]
    check(f"run = far(lambda step: exec(step))\nfor step in {steps}: treadle.get(run.remote(step))\n{ending}", 0)


def test_a_thread_that_its_worker_waits_for_does_not_count(check):
    program = """
write = lambda: (time.sleep(0.5), open(f"{folder}/written", "w").close())
start = treadle.remote(max_calls=1)(lambda: threading.Thread(target=write).start() or os.getpid())
pid = treadle.get(start.remote())
while os.path.exists(f"/proc/{pid}"):
    time.sleep(0.05)
assert os.path.exists(f"{folder}/written")
"""
    check(program, 0)


def test_a_child_that_shares_a_queue_counts(check):
    program = """
def start():
    sys.queue = multiprocessing.Queue()
    multiprocessing.get_context("fork").Process(target=time.sleep, args=[600]).start()
treadle.get(far(start).remote())
"""
    check(program, 75)


def test_a_timer_that_was_cancelled_too_late_counts(check):
    program = """
def start():
    began = threading.Event()
    timer = threading.Timer(0, lambda: began.set() or time.sleep(600))
    timer.start()
    began.wait()
    timer.cancel()
treadle.get(far(start).remote())
"""
    check(program, 75)


def test_a_pool_excuses_only_its_own_processes(check):
    program = """
class Scorer:
    def __init__(self):
        self.pool = multiprocessing.get_context("fork").Pool(2)
    def run(self, script):
        self.pool.apply(os.system, [script])
actor = far(Scorer).remote()
treadle.get([actor.run.remote("true") for _ in range(10)])
treadle.get(actor.run.remote("sleep 600 &"))
crash()
"""
    check(program, 75)


HANDING_ON = """
import concurrent.futures as futures
touch = lambda name: open(f"{folder}/{name}", "w").close()
forever = lambda: time.sleep(600)

def wait_for_end(thread):
    while os.path.exists(f"/proc/{thread}"):
        time.sleep(0.05)
"""


@pytest.mark.parametrize("is_daemon", [False, True])
@pytest.mark.parametrize("step", ["threading.Thread(target=forever, daemon=False).start()", "sys.pool.submit(forever)"])
def test_what_a_left_thread_starts_counts(step, is_daemon, check):
    program = f"""
def start():
    sys.pool = futures.ThreadPoolExecutor()
    sys.pool.submit(abs, 1).result()
    (thread := threading.Thread(target=lambda: (wait_for("go"), {step}), daemon={is_daemon})).start()
    return thread.native_id
thread = treadle.get(far(start).remote())
touch("go")
wait_for_end(thread)
"""
    check(HANDING_ON + program, 75)


@pytest.mark.parametrize("kind", ["Thread", "Process"])
@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize(("ending", "status"), [("pass", 75), ("touch('go'); run(lambda: sys.work.result())", 0)])
def test_work_in_an_executor_counts_until_it_is_done(kind, is_new, ending, status, check):
    program = f"""
run = lambda *steps: treadle.get(far(lambda: [step() for step in steps]).remote())
make = lambda: setattr(sys, "pool", futures.{kind}PoolExecutor(1)) or sys.pool.submit(abs, 1).result()
wait = f"import os, time\\nwhile not os.path.exists('{{folder}}/go'): time.sleep(0.05)"
give = lambda: setattr(sys, "work", sys.pool.submit(exec, wait))
{"run(make, give)" if is_new else "run(make); run(give)"}
{ending}
"""
    check(HANDING_ON + program, status)


@pytest.mark.parametrize("kind", ["Thread", "Process"])
def test_what_a_left_thread_gives_to_an_unused_executor_counts(kind, check):
    program = f"""
def start():
    submit = sys.submit = futures.{kind}PoolExecutor(1).submit
    (thread := threading.Thread(target=lambda: (wait_for("go"), submit(time.sleep, 600)))).start()
    return thread.native_id
thread = treadle.get(far(start).remote())
touch("go")
wait_for_end(thread)
time.sleep(1)  # Nothing shows that the node has seen the thread end. The job must fail even if it has not.
"""
    check(HANDING_ON + program, 75)


def test_the_second_stage_of_left_work_counts_beside_a_task_that_is_cut_short(check):
    program = """
def start():
    sys.pool = futures.ThreadPoolExecutor(1)
    sys.pool.submit(lambda: (wait_for("go"), sys.pool.submit(lambda: (touch("began"), forever()))))
treadle.get(far(start).remote())
other = far(lambda: (touch("go"), wait_for("never"))).remote()
wait_for("began")
treadle.cancel(other)
treadle.wait([other])
"""
    check(HANDING_ON + program, 75)


@pytest.mark.parametrize("prefix", ["", "async "])
@pytest.mark.parametrize("upload", ["child", "orphan"])
def test_the_process_of_a_call_counts_although_another_call_goes_on(prefix, upload, check):
    program = f"""
import asyncio
class Service:
    {prefix}def serve(self):
        open(f"{{folder}}/began", "w").close()
        {"await asyncio" if prefix else "time"}.sleep(600)
    {prefix}def upload(self):
        ({UPLOADS[upload]})()
actor = far(Service).options(max_concurrency=2).remote()
ref = actor.serve.remote()
wait_for("began")
treadle.get(actor.upload.remote())
crash()
"""
    check(program, 75)


@pytest.mark.parametrize(
    ("steps", "status"),
    [
        ("close()", 0),
        ("restart(); close()", 75),
        ("restart()", 75),
        ("crash()", 75),
        ("upload(); restart(); close()", 75),
    ],
)
def test_a_restart_excuses_no_process(steps, status, check):
    program = f"""
class Client:
    def __init__(self):
        self.server = subprocess.Popen(["sleep", "600"])
    def run(self, step):
        return step(self)
actor = far(Client).options(max_restarts=1, max_task_retries=1).remote()
run = lambda step: treadle.get(actor.run.remote(step))
pid = run(lambda _: os.getpid())
restart = lambda: (os.kill(pid, 9), run(lambda _: None))
upload = lambda: run(lambda _: ({UPLOADS["child"]})())
close = lambda: run(lambda it: (it.server.kill(), it.server.wait()))
{steps}
"""
    check(program, status)


@pytest.mark.parametrize("ending", ["crash()", "pass"])
@pytest.mark.parametrize("hook", ["terminate", "wait"])
def test_an_exit_hook_excuses_a_process_only_by_ending_it(hook, ending, check):
    start = f"lambda: bool(atexit.register(subprocess.Popen(['sleep', '600']).{hook}))"
    status = 0 if (hook, ending) == ("terminate", "pass") else 75
    check(f"import atexit; treadle.get(far({start}).remote()); {ending}", status)


def test_the_file_of_a_left_thread_counts_once_that_has_ended(tmp_path):
    program = """
treadle.init(runtime_env={"working_dir": folder})
def write():
    wait_for("go")
    open("result", "w").write("1")
treadle.get(far(lambda: threading.Thread(target=write).start()).remote())
open(f"{folder}/go", "w").close()
time.sleep(1)  # Nothing shows that the node has seen the thread end. The job must fail even if it has not.
crash()
"""
    with Fleet() as fleet:
        [near], [far] = fleet.start(), fleet.start(resources="far=1")
        done = attempt("submit", "--address", near.address, "python", "-c", PRELUDE + program, tmp_path, far.pid, "")
    assert done.returncode == 75 and ("--discard-files" in done.stderr or "--kill-leftovers" in done.stderr), done


SHIPPER = """
import asyncio
wait = f"import os, time\\nwhile not os.path.exists('{{folder}}/go'): time.sleep(0.05)"
class Shipper:
    def __init__(self, gives):
        gives and self.give()
    def give(self):
        import concurrent.futures
        self.pool = concurrent.futures.{kind}PoolExecutor(1)
        self.work = self.pool.submit(exec, wait)
    {prefix}def finish(self):
        self.work.result()
    {prefix}def serve(self, gives):
        gives and self.give()
        touch("began")
        {sleeper}.sleep(600)
make = far(Shipper).options(max_concurrency={concurrency}).remote
"""
HOSTS = {
    "plain": {"prefix": "", "sleeper": "time", "concurrency": 1},
    "threaded": {"prefix": "", "sleeper": "time", "concurrency": 2},
    "async": {"prefix": "async ", "sleeper": "await asyncio", "concurrency": 2},
}
GIVE = "it = make(False); treadle.get(it.give.remote())"


@pytest.mark.parametrize("kind", ["Thread", "Process"])
@pytest.mark.parametrize("host", HOSTS)
def test_work_that_an_actors_call_leaves_in_an_executor_counts_until_it_is_done(kind, host, check):
    program = HANDING_ON + SHIPPER.format(kind=kind, **HOSTS[host])
    check(program + GIVE, 75)
    check(program + "it = make(True); treadle.get(it.__ray_ready__.remote()); treadle.kill(it)", 75)
    other_call = "" if host == "plain" else "treadle.get(it.__ray_ready__.remote())"
    serve = f"it = make(False); ref = it.serve.remote(True); wait_for('began'); {other_call}"
    check(program + serve, 75 if other_call else 0)
    check(program + f"{GIVE}; touch('go'); treadle.get(it.finish.remote()); os.remove(f'{{folder}}/go')", 0)
    check(program + f"{GIVE}; crash()", 75)


def test_work_that_an_actors_hook_waits_for_does_not_count(check):
    program = """
class Shipper:
    def give(self):
        self.work = futures.ThreadPoolExecutor(1).submit(wait_for, "go")
    def __ray_shutdown__(self):
        touch("go")
        self.work.result()
it = far(Shipper).remote()
treadle.get(it.give.remote())
del it
"""
    check(HANDING_ON + program, 0)


@pytest.mark.parametrize(("poll", "status"), [("lambda: time.sleep(0.2)", 0), ("forever", 75)])
def test_an_actor_may_poll_through_an_executor_if_python_could_exit(poll, status, check):
    program = f"""
import asyncio, contextlib
async def poll():
    while True:
        await asyncio.to_thread({poll})
class Poller:
    async def start(self):
        self.task = asyncio.create_task(poll())
        threading.Thread(target=lambda: asyncio.run(poll()), daemon=True).start()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(poll(), 0.3)
it = far(Poller).remote()
treadle.get(it.start.remote())
"""
    check(HANDING_ON + program, status)


@pytest.mark.parametrize("ending", ["crash()", "treadle.kill(it)", "pass"])
def test_work_that_other_calls_wait_for_does_not_count(ending, check):
    program = """
import asyncio
class Client:
    async def run(self, work):
        await asyncio.to_thread(work)
it = far(Client).remote()
ref = it.run.remote(lambda: (touch("began"), forever()))
wait_for("began")
treadle.get([it.run.remote(int) for _ in range(50)])
"""
    check(HANDING_ON + program + ending, 0)


@pytest.mark.parametrize(("is_daemon", "status"), [(True, 0), (False, 75)])
@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_child_counts_unless_it_is_a_daemon(method, is_daemon, status, check):
    program = f"""
def start(is_daemon):
    context = multiprocessing.get_context("{method}")
    sys.shared = context.Queue()
    context.Process(target=sys.shared.get, daemon=is_daemon).start()
run = lambda is_daemon: treadle.get(far(start).remote(is_daemon))
"""
    check(program + f"run({is_daemon}); crash()", status)


def test_a_process_that_a_call_has_told_to_end_does_not_count(check):
    program = """
class Client:
    def __init__(self):
        self.server = subprocess.Popen(["sleep", "600"])
    def close(self):
        self.server.terminate()
it = far(Client).remote()
treadle.get(it.close.remote())
treadle.kill(it)
"""
    check(program, 0)


def test_work_counts_although_its_call_was_one_of_a_run_of_brief_ones(check):
    program = """
class Shipper:
    def __init__(self):
        self.pool = futures.ThreadPoolExecutor(1)
        self.pool.submit(int).result()
    def run(self, step):
        if step == "give":
            self.pool.submit(forever)
        elif step == "serve":
            touch("began"), forever()
it = far(Shipper).remote()
treadle.get([it.run.remote("") for _ in range(1000)])
refs = [it.run.remote(step) for step in [""] * 100 + ["give", "serve"]]
wait_for("began")
treadle.kill(it)
"""
    check(HANDING_ON + program, 75)


def test_a_process_that_an_actors_thread_starts_between_calls_counts(check):
    program = """
class Uploader:
    def start(self):
        upload = lambda: (wait_for("go"), subprocess.Popen(["sleep", "600"]), touch("began"), forever())
        threading.Thread(target=upload).start()
it = far(Uploader).remote()
treadle.get(it.start.remote())
touch("go")
wait_for("began")
time.sleep(5)  # Nothing shows that the worker has looked.
crash()
"""
    check(HANDING_ON + program, 75)


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.kill(os.getpid(), 9)"])
@pytest.mark.parametrize("cluster", ["its own", "another"])
def test_work_counts_although_its_driver_never_shuts_down(cluster, ending, tmp_path):
    program = f"treadle.init(far_address); treadle.get(far({UPLOADS['thread']}).remote()); {ending}"
    with Fleet() as fleet:
        [node] = fleet.start(resources="far=1")
        address = node.address if cluster == "its own" else "local"
        program = program.replace("far_address", "far_address, resources={'far': 1}") if address == "local" else program
        command = ["sh", "-c", '"$@"; true', "-", "python", "-c", PRELUDE + program, tmp_path, 0, address]
        done = attempt("submit", "--address", node.address, "--", *command)
    assert done.returncode == 75 and "--kill-leftovers" in done.stderr, done


def test_work_counts_if_a_node_of_another_cluster_crashes(tmp_path):
    program = f"treadle.init(far_address); treadle.get(far({UPLOADS['child']}).remote()); crash()"
    with Fleet() as own, Fleet() as other:
        [home], [near], [far] = own.start(), other.start(), other.start(resources="far=1")
        variables = [f"{name}={value}" for name, value in other.remote_environment().items() if "KEY" in name]
        command = ["env", *variables, "python", "-c", PRELUDE + program, tmp_path, far.pid, near.address]
        done = attempt("submit", "--address", home.address, "--", *command)
    assert done.returncode == 75 and "--kill-leftovers" in done.stderr, done
