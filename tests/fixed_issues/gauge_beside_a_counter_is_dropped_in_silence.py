# also: --two-jobs
"""A job has the counter `requests_total` and the gauge `requests`, which are two names to Prometheus. It counts 3, sets the gauge, and counts 4. `/metrics`
then says that the counter is 4, and has no gauge. With `--two-jobs`, the gauge is a later job's, and is left out for as long as the earlier job's
counter is served, or the other way round. Nothing raises or warns.

L1: a missing feature "raises, and is never silently ignored"; docs/ray.md: a node "adds up one job's counters and histograms, and keeps a gauge's last
value". `--control` calls the gauge `open_requests`. A refusal of the second name is right too.

Cause: `Metric._record` in python/treadle/util/metrics.py takes `_total` off, and `Series` in crates/treadle-core/src/protocol/metrics.rs has no kind, so
`MetricValue::apply` starts the series anew at each change. `Totals::fmt` in crates/treadle-node/src/daemon/program_metrics.rs skips another job's.
"""

import re
import subprocess
import sys
import time
import traceback
import urllib.request

import treadle
from treadle.util.metrics import Counter, Gauge


def scrape(marker):
    Gauge(marker).set(1)
    opener, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + 60
    while f"ray_{marker}" not in (page := opener.open(treadle.nodes()[0]["MetricsUrl"], timeout=20).read().decode()):
        assert time.monotonic() < deadline, "no metric is served"
        time.sleep(0.2)
    return {name: float(value) for name, value in re.findall(r"^ray_(\w*requests\w*)\{.*\} (\S+)$", page, re.MULTILINE)}


def main():
    subprocess.run(["treadle", "up", "--cpus=1", "--object-store-memory=64MiB"], check=True, capture_output=True)
    name = "open_requests" if "--control" in sys.argv else "requests"
    treadle.init("auto")
    (counter := Counter("requests_total")).inc(3)
    if "--two-jobs" in sys.argv:
        counter.inc(4)
        scrape("first")
        treadle.shutdown()
        treadle.init("auto")
        Gauge(name).set(100)
    else:
        try:
            Gauge(name).set(100)
        except (ValueError, treadle.exceptions.UnsupportedError):
            return 0, "ok: the second name is refused"
        counter.inc(4)
    served, recorded = scrape("last"), {"requests_total": 7, name: 100}
    return (
        (0, "ok: both are served")
        if served == recorded
        else (1, f"BUG: {recorded} was recorded, and /metrics has {served}")
    )


try:
    status, verdict = main()
except Exception:
    traceback.print_exc()
    status, verdict = 2, "the set-up failed"
finally:
    treadle.shutdown()
    subprocess.run(["treadle", "down"], capture_output=True)
print(verdict)
sys.exit(status)
