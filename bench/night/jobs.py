"""Runs the main job once for each seed, from the agreed time. Further options are passed to shuffle.py.

    python jobs.py --start TIME --seeds 1 2 3 --address HOST:PORT [--size 5000] [--form puts] [--runtime ray]

Checking the answers on a small host would take minutes, so summary.py checks their digests afterwards.
"""

import json
import os
import subprocess
import sys
import time

from timetable import BENCH, parser, record, sleep_until


def run(seed: int, options: list[str], seconds: float) -> dict:
    command = [sys.executable, BENCH / "shuffle.py", "--defer-check", f"--seed={seed}", *options]
    try:
        ended = subprocess.run(command, stdout=subprocess.PIPE, timeout=seconds, check=True)
    except subprocess.SubprocessError as error:
        return {"seed": seed, "failed": type(error).__name__}
    return json.loads(ended.stdout.splitlines()[-1])


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--seeds", type=int, nargs="+", required=True)
    options.add_argument("--seconds", type=float, default=900, help="for all the jobs together")
    options.add_argument("--patient", action="store_true", help="the jobs sit out errors that are not final")
    options.add_argument("--kill-after", type=float, metavar="SECONDS", help="kills each driver, and resumes its run")
    args, passed_on = options.parse_known_args()
    if args.patient:
        os.environ["TREADLE_PATIENCE"] = str(args.seconds)
    sleep_until(args.start)
    for seed in args.seeds:
        launched = time.time()
        if args.kill_after:
            os.environ["TREADLE_RESUME"] = f"night-{seed}"
            os.environ["TREADLE_RESUME_TASKS"] = "map_task"
            was_killed = run(seed, passed_on, args.kill_after).get("failed") == "TimeoutExpired"
            record("harm", what="driver killed" if was_killed else "driver had ended", at=round(time.time(), 2))
        result = run(seed, passed_on, args.start + args.seconds - time.time())
        record("job", due=args.start, launched=round(launched, 2), exited=round(time.time(), 2), **result)


if __name__ == "__main__":
    main()
