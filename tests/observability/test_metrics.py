"""A program's own metrics appear at its nodes' Prometheus endpoints."""

import pytest

import treadle
from support import eventually
from support.metrics import metrics_urls, scrape
from treadle.util.metrics import Counter, Gauge, Histogram

pytestmark = [pytest.mark.treadle_only("Ray serves metrics from an agent"), pytest.mark.usefixtures("job")]


def samples():
    """Returns this job's samples, added up over the nodes."""
    label, totals = f'treadle_job="{treadle.get_runtime_context().get_job_id()}"', {}
    for url in metrics_urls():
        for series, value in scrape(url).items():
            if label in series:
                name = series.replace(label + ",", "").replace(f"{{{label}}}", "")
                totals[name] = totals.get(name, 0) + value
    return totals


def test_what_tasks_and_the_driver_record_is_added_up():
    rows = Counter("rows", "Rows read", tag_keys=("table",)).set_default_tags({"table": "sales"})
    seconds = Histogram("read_seconds", "Time to read", boundaries=[1, 5])

    @treadle.remote(scheduling_strategy="SPREAD")
    def read(number):
        for _ in range(1000):
            rows.inc(2)
        seconds.observe(number)

    treadle.get([read.remote(number) for number in range(8)])
    depth = Gauge("depth", "How deep")
    depth.set(9)
    depth.set(-2.5)
    expected = {
        'ray_rows_total{table="sales"}': 16_000,
        'ray_read_seconds_bucket{le="1.0"}': 2,
        'ray_read_seconds_bucket{le="5.0"}': 6,
        'ray_read_seconds_bucket{le="+Inf"}': 8,
        "ray_read_seconds_count": 8,
        "ray_read_seconds_sum": 28,
        "ray_depth": -2.5,
    }
    eventually(lambda: samples() == expected)


def test_metrics_of_different_kinds_may_share_a_name():
    (counter := Counter("requests_total")).inc(3)
    Gauge("requests").set(100)
    Histogram("requests", boundaries=[5]).observe(2)
    counter.inc(4)
    expected = {"ray_requests_total": 7, "ray_requests": 100, "ray_requests_histogram_sum": 2}
    eventually(lambda: samples().items() >= expected.items())


def test_any_text_in_a_tag_stays_text():
    Gauge("odd", 'A "help"\n\\', tag_keys=("file",)).set(1, {"file": 'a"} 2\ntreadle_cpus 0 \\'})
    eventually(lambda: samples() == {r'ray_odd{file="a\"} 2\ntreadle_cpus 0 \\"}': 1})


def test_a_job_with_too_many_series_loses_those_that_changed_longest_ago():
    gauge = Gauge("many", "One too many", tag_keys=("number",))
    for start, end in [(0, 1000), (1000, 10_000)]:
        for number in range(start, end):
            gauge.set(number, {"number": str(number)})
        eventually(lambda: len(samples()) == end)  # noqa: B023
    gauge.set(10_000, {"number": "last"})
    eventually(lambda: sorted(samples().values()) == list(range(1000, 10_001)))
    assert any(scrape(url).get("treadle_metric_series_dropped_total") == 1000 for url in metrics_urls())


@pytest.mark.parametrize(
    ("use", "error"),
    [
        (lambda: Counter("two words"), ValueError),
        (lambda: Counter("rows", tag_keys=["table"]), TypeError),
        (lambda: Counter("rows", tag_keys=("treadle_job",)), ValueError),
        (lambda: Counter("rows", tag_keys=("table",)).inc(), ValueError),
        (lambda: Counter("rows", tag_keys=("table",)).inc(tags={"table": 1}), TypeError),
        (lambda: Counter("rows").inc(0), ValueError),
        (lambda: Gauge("depth").set("deep"), TypeError),
        (lambda: Histogram("seconds", boundaries=[2, 1]), ValueError),
    ],
)
def test_bad_input_is_refused(use, error):
    with pytest.raises(error):
        use()
