"""The code that the night's programs share: an agreed start time, and results as lines of JSON."""

import argparse
import json
import socket
import sys
import time
from pathlib import Path

BENCH = Path(__file__).resolve().parent.parent


def parser(doc: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--start", type=float, default=time.time(), help="the agreed Unix time; default: now")
    return parser


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def record(kind: str, **figures: object) -> None:
    """Prints one line of results in a single write, so that several programs can share a file."""
    sys.stdout.write(json.dumps({"kind": kind, "host": socket.gethostname(), **figures}) + "\n")
    sys.stdout.flush()
