# venv: .venv-ray
"""A callback crashes Train's controller at each first report, as a native library might. `max_failures` is 0.

`fit` must raise, and must not train again (L10). `--control` does not crash.
"""

import os
import signal
import sys
import tempfile
import threading
from pathlib import Path

import treadle

treadle.install_as_ray()

from ray import train
from ray.train.v2.api.data_parallel_trainer import DataParallelTrainer

CONTROL, ENOUGH = "--control" in sys.argv, 2


class Crash(train.UserCallback):
    def after_report(self, *_arguments, **_options):
        if not CONTROL:
            os.kill(os.getpid(), signal.SIGKILL)


def loop(config):
    with open(config["starts"], "a") as file:
        file.write("x")
    train.report({"loss": 1})


def fit():
    config = train.RunConfig(storage_path=top, callbacks=[Crash()], failure_config=train.FailureConfig(max_failures=0))
    try:
        DataParallelTrainer(loop, train_loop_config={"starts": str(starts)}, run_config=config).fit()
    except treadle.exceptions.RayActorError:
        pass


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as top, treadle.init(num_cpus=2):
    (starts := Path(top, "starts")).touch()
    (thread := threading.Thread(target=fit, daemon=True)).start()
    while thread.is_alive() and starts.stat().st_size < ENOUGH:
        thread.join(0.2)
    count = starts.stat().st_size
assert count
if count >= ENOUGH:
    print(f"BUG: training has started {count} times with max_failures=0, and fit has not ended")
    sys.exit(1)
print(f"ok: fit ended after {count} start(s)")
