"""Runs the main job once for each seed, from the agreed time. Further options are passed to shuffle.py.

    python jobs.py --start TIME --seeds 1 2 3 --address HOST:PORT [--size 5000] [--form puts] [--runtime ray]

Checking the answers on a small host would take minutes, so summary.py checks their digests afterwards.
"""

import json
import subprocess
import sys
import time

from timetable import BENCH, parser, record, sleep_until


def run(seed: int, options: list[str], patience: float) -> dict:
    command = [sys.executable, BENCH / "shuffle.py", "--defer-check", f"--seed={seed}", *options]
    try:
        ended = subprocess.run(command, stdout=subprocess.PIPE, timeout=patience, check=True)
    except subprocess.SubprocessError as error:
        return {"seed": seed, "failed": type(error).__name__}
    return json.loads(ended.stdout.splitlines()[-1])


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--seeds", type=int, nargs="+", required=True)
    options.add_argument("--patience", type=float, default=900, help="seconds for all the jobs together")
    args, passed_on = options.parse_known_args()
    sleep_until(args.start)
    for seed in args.seeds:
        launched = time.time()
        result = run(seed, passed_on, args.start + args.patience - launched)
        record("job", due=args.start, launched=round(launched, 2), exited=round(time.time(), 2), **result)


if __name__ == "__main__":
    main()
