"""Has jobs publish, read and remove results while nodes fail one at a time, and judges what they saw. It needs root.

PYTHONPATH=tests python -m check.publish_race --jobs 10 --seconds 600
"""

import argparse
import itertools
import json
import math
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

import treadle
from check import recorder
from check.clock import now
from check.history import BOUND_S, HEAL_S, Event, Findings
from check.name_race import CALM_S, FAULTS, Machines, strike
from check.shared_names import grouped, interleaved
from faultkit import Member
from treadle.exceptions import NotPublishedError, RayError

_TTL_S = 8
_SILENCES_S = (6, 18, 38)


def _bytes(token: str, size: int) -> bytes:
    return random.Random(token).randbytes(size)


def _table(token: str) -> tuple[str, list[Any]]:
    """Has a put, a result with one copy, a small result, and a ref inside another object."""
    make = treadle.remote(copies=1)(_bytes)
    nested = treadle.put([treadle.put(_bytes(token, 30_000))])
    return token, [treadle.put(_bytes(token, 200_000)), make.remote(token, 20_000), make.remote(token, 10), nested]


def _is_whole(token: str, refs: list[Any]) -> bool:
    *pieces, inner = treadle.get(refs, timeout=2 * BOUND_S)
    pieces += treadle.get(inner, timeout=2 * BOUND_S)
    return pieces == [_bytes(token, size) for size in (200_000, 20_000, 10, 30_000)]


def _record(verb: str, name: str, token: str | None, operation: Callable[..., Any], *arguments: Any) -> Any:
    began, result = now(), None
    found: Event = {"outcome": "done", "token": token}
    try:
        result = operation(*arguments)
        found |= {"token": result[0]} if verb == "lookup" else {"result": result}
    except NotPublishedError:
        found["outcome"] = "missing"
    except RayError as error:
        found |= {"outcome": type(error).__name__, "message": str(error)[-300:]}
        found |= {"final": getattr(error, "is_final", False), "unknown": getattr(error, "is_outcome_unknown", False)}
    recorder.note("publication_used", verb=verb, name=name, began=began, **found)
    return result


def _publish(name: str, ttl: float | None = None) -> Any:
    token = recorder.unique()
    return _record("publish", name, token, lambda: treadle.publish(name, _table(token), ttl=ttl))


def _look_up(name: str) -> Any:
    return _record("lookup", name, None, treadle.lookup, name)


def _race(address: str, seconds: float) -> None:
    """With no seconds, it publishes what the others will read, and ends its job."""
    treadle.init(address=address)
    if not seconds:
        sys.exit(not (_publish("archive") and _publish("contested")))
    held: deque[Any] = deque(maxlen=60)
    deadline, brief = time.monotonic() + seconds, ""
    while time.monotonic() < deadline:
        if random.random() < 0.5:
            _publish("contested")
        held.append(_look_up("contested"))
        for name, table in (("contested", held[-1]), ("contested", held[0]), ("archive", _look_up("archive"))):
            # Half of the versions are first read a minute after they were replaced.
            if table and random.random() < 0.5:
                _record("read", name, table[0], _is_whole, *table)
        if random.random() < 0.2 and _publish(own := f"own-{recorder.unique()}"):
            _look_up(own)
            _record("unpublish", own, None, treadle.unpublish, own)
            _look_up(own)
        if not (brief and _look_up(brief)):
            _publish(brief := f"brief-{recorder.unique()}", _TTL_S)
        time.sleep(2 * random.random())


def _versions_are_linearizable(name: str, uses: list[Event]) -> Findings:
    done = [it for it in uses if it["outcome"] == "done"]
    published = [it for it in done if it["verb"] == "publish"]
    # A publication whose outcome is unknown may take effect at any later time.
    writes = published + [it | {"time": math.inf} for it in uses if it["verb"] == "publish" and it.get("unknown")]
    began = {it["token"]: it["began"] for it in writes}
    lookups = [it for it in done if it["verb"] == "lookup"]
    for lookup in lookups:
        if lookup["time"] < began.get(lookup["token"], math.inf):
            yield f"a lookup gave what had not been published: {lookup}"
    for one, other in interleaved(grouped(writes + lookups, "token")):
        yield f"{name} meant both {one} and {other}"
    for earlier, later in itertools.combinations(sorted(published, key=lambda it: it["result"]), 2):
        if earlier["result"] == later["result"] or later["time"] < earlier["began"]:
            yield f"{name} got the version {later['result']} out of turn"


def _name_lasts_as_asked(name: str, uses: list[Event], faults: list[Event]) -> Findings:
    published = next((it for it in uses if it["verb"] == "publish" and it["outcome"] == "done"), None)
    if not published:
        return
    may_go = must_go = math.inf
    if name.startswith("brief-"):
        may_go, must_go = published["began"] + _TTL_S, published["time"] + _TTL_S + HEAL_S
        for fault in faults:
            if fault["began"] < must_go and published["began"] < fault["time"]:
                must_go = max(must_go, fault["time"] + HEAL_S)
    for removal in (it for it in uses if it["verb"] == "unpublish"):
        may_go, must_go = removal["began"], removal["time"] if removal["outcome"] == "done" else math.inf
    for lookup in (it for it in uses if it["verb"] == "lookup"):
        if lookup["outcome"] == "missing" and lookup["time"] < may_go:
            yield f"a name was missed: {lookup}"
        if lookup["outcome"] == "done" and lookup["began"] > must_go:
            yield f"a name stayed {lookup['began'] - must_go:.1f} s too long: {lookup}"


def judge(uses: list[Event], faults: list[Event]) -> Findings:
    for name, of_name in grouped(uses, "name").items():
        yield from _versions_are_linearizable(name, of_name)
        yield from _name_lasts_as_asked(name, of_name, faults)
    for use in uses:
        near = [it for it in faults if it["began"] < use["time"] and use["began"] < it["time"] + HEAL_S]
        if use.get("result") is False or use.get("final"):
            yield f"a wrong answer or a final loss: {use}"
        elif "message" in use and not any(fault["is_harmful"] for fault in near):
            yield f"a needless error: {use}"
        elif use["verb"] != "publish" and use["time"] - use["began"] > BOUND_S:
            yield f"a late answer: {use}"


def _run(folder: Path, jobs: int, seconds: float, seed: int) -> list[int]:
    """Returns the jobs' exit statuses."""
    draw = random.Random(seed)
    with Machines(networked=True) as fleet:

        def launch(node: Member, name: str, seconds: float) -> "subprocess.Popen[bytes]":
            variables = {recorder.FOLDER_VARIABLE: str(folder), recorder.HOST_VARIABLE: name}
            command = [sys.executable, "-m", "check.publish_race", f"--be-job={node.address}", f"--seconds={seconds}"]
            assert node.host
            with node.host.entered():
                return subprocess.Popen(command, env=os.environ | variables | fleet.variables_on(node.host))

        os.environ.update(fleet.variables_on(fleet.outside))
        nodes = fleet.start(5)
        racers = [launch(nodes[0], "archivist", 0)]
        try:
            racers[0].wait(180)
            racers += [launch(nodes[number % len(nodes)], f"racer-{number}", seconds) for number in range(jobs)]
            deadline, turns = time.monotonic() + seconds - 2 * CALM_S, itertools.count(seed)
            while time.monotonic() < deadline:
                time.sleep(CALM_S)
                node, silence_s = draw.choice(fleet.answering()), draw.choice(_SILENCES_S)
                kind, began = FAULTS[next(turns) % len(FAULTS)], now()
                strike(fleet, node, kind, silence_s)
                is_harmful = kind not in ("cut off", "pause") or silence_s > 10
                recorder.append(
                    folder, "nemesis", "fault", kind=kind, node=node.address, began=began, is_harmful=is_harmful
                )
            return [racer.wait(180) for racer in racers]
        finally:
            for racer in racers:
                racer.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--be-job", metavar="ADDRESS", help="be one of the jobs and nothing else")
    options = parser.parse_args()
    if options.be_job:
        return _race(options.be_job, options.seconds)
    folder = Path(tempfile.mkdtemp(prefix="publish-race-"))
    print(f"Recording in {folder}", flush=True)
    statuses = _run(folder, options.jobs, options.seconds, options.seed)
    events = grouped((json.loads(line) for file in folder.iterdir() for line in file.read_text().splitlines()), "event")
    uses, faults = events["publication_used"], events["fault"]
    for (verb, outcome), count in sorted(Counter((it["verb"], it["outcome"]) for it in uses).items()):
        print(f"{verb}, {outcome}: {count}")
    print(f"{len(faults)} faults")
    findings = [f"a job exited with status {status}" for status in statuses if status]
    sys.exit("\n".join([*findings, *judge(uses, faults)]) or None)


if __name__ == "__main__":
    main()
