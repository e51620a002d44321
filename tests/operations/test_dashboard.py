"""The dashboard, in a real browser."""

import os
import signal
import time

import pytest

import treadle
from support.command import alive, run, up
from support.processes import freeze
from support.tools import tool

playwright = pytest.importorskip("playwright.sync_api")
expect = playwright.expect
expect.set_options(timeout=25_000)

pytestmark = [pytest.mark.treadle_only("Treadle's own dashboard"), pytest.mark.usefixtures("down")]

MARKUP = "<img src=x onerror=alert(1)></td><script>alert(2)</script>"


@pytest.fixture
def page():
    """Fails the test if the page raises an error, opens a dialog, or asks any other host for anything."""
    troubles, requests = [], []
    with playwright.sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=tool("chromium"), args=["--no-proxy-server"])
        page = browser.new_page(viewport={"width": 1440, "height": 900})
        page.on("pageerror", lambda error: troubles.append(error))
        page.on("dialog", lambda dialog: troubles.append(dialog))
        page.on("console", lambda message: "Content Security Policy" in message.text and troubles.append(message))
        page.on("request", lambda request: requests.append(request.url))
        yield page
        browser.close()
    assert troubles == []
    assert all(url.startswith("http://127.0.0.1:") for url in requests)


def test_the_page_follows_a_job_from_start_to_end_and_shows_markup_as_text(page, gate, monkeypatch):
    address = up("--nodes=4")
    page.goto(run("dashboard").strip())
    expect(page.locator(".tile.alive")).to_have_count(4)
    expect(page.locator("#jobs")).to_have_text("No job is running.")

    monkeypatch.setenv("TREADLE_JOB_NAME", MARKUP)
    treadle.init(address)
    treadle.wait([treadle.remote(lambda: 1 / 0).options(name=MARKUP).remote()])
    held = [treadle.remote(lambda: gate.hold()).remote() for _ in range(2)]
    for words in (MARKUP, "1 of 3", "50%"):
        expect(page.locator("#jobs")).to_contain_text(words)
    expect(page.locator("#failures")).to_contain_text(f"{MARKUP} raised an exception")
    expect(page.locator(".tile", has_text="1 of 1 CPUs")).to_have_count(2)
    expect(page.locator("#heartbeats polyline")).to_have_count(2)
    assert page.locator("main img, main script").count() == 0

    gate.open()
    treadle.get(held)
    expect(page.locator("#jobs")).to_contain_text("3 of 3")
    treadle.shutdown()
    expect(page.locator("#jobs")).to_have_text("No job is running.")


def test_the_page_names_a_frozen_node_and_outlives_the_one_that_served_it(page):
    serving, frozen, *_ = alive(up("--nodes=30"))
    page.goto(run("dashboard", "--address", serving["address"]).strip())
    expect(page.locator(".tile.alive")).to_have_count(30)
    page.locator(f"[data-address='{frozen['address']}']").hover()
    expect(page.locator("#detail")).to_contain_text(frozen["node_id"])

    freeze(frozen["pid"])
    expect(page.locator("#unhealthy")).to_have_text(f"{frozen['address']} not answering")
    os.kill(frozen["pid"], signal.SIGCONT)
    expect(page.locator(".tile.alive")).to_have_count(30)

    os.kill(serving["pid"], signal.SIGKILL)
    page.locator("#connection a").first.click()
    expect(page.locator(".tile.alive")).to_have_count(29)
    expect(page.locator("#failures")).to_contain_text(f"the node at {serving['address']} died")


def test_a_jobs_page_draws_its_stages_and_names_a_hot_key_with_markup_as_text(page):
    treadle.init(up("--nodes=2"))
    load = treadle.remote(lambda size: bytes(size)).options(name="load")
    join = treadle.remote(lambda block: time.sleep(len(block) / 1e6)).options(name=MARKUP)
    treadle.get([join.remote(load.remote(size)) for size in [1000] * 7 + [2_000_000]])
    job_id = treadle.get_runtime_context().get_job_id()
    treadle.shutdown()
    page.goto(run("dashboard").strip())
    page.locator(f"#past a[href*='{job_id}']").click()
    expect(page.locator("#causes")).to_contain_text(f"A hot key: one call of {MARKUP} had 1.9 MiB")
    expect(page.locator("#stages .name")).to_have_text(["load", MARKUP])
    expect(page.locator("#stages tr", has_text=MARKUP).locator(".lane i").last).to_be_visible()
    expect(page.locator("#figures tr", has_text=MARKUP)).to_contain_text("/ 1.9 MiB")
    assert page.locator("main img, main script").count() == 0


def test_a_jobs_page_shows_its_functions_and_only_with_details_its_errors_and_output(page, gate, monkeypatch):
    @treadle.remote(max_retries=0)
    def parse(row):
        print("parsing", row)
        return int(row)

    @treadle.remote
    def load():
        return treadle.get(treadle.remote(lambda: gate.hold()).options(name="nested").remote())

    address = up("--nodes=2")
    monkeypatch.setenv("TREADLE_JOB_NAME", "nightly")
    treadle.init(address)
    treadle.wait([parse.options(name="parse").remote(row) for row in ("1", "2", MARKUP)], num_returns=3)
    held = load.options(name="load").remote()
    page.goto(run("dashboard", "--details").strip())
    page.locator("#jobs a", has_text="nightly").click()
    expect(page.locator("#totals .outcome")).to_have_text("running")
    for function, ended in {"parse": "3 of 3", "load": "0 of 1", "nested": "0 of 1"}.items():
        expect(page.locator("#functions tr", has_text=function)).to_contain_text(ended)
    for words in ("ValueError: invalid literal", MARKUP, "return int(row)"):
        expect(page.locator("#failed-tasks")).to_contain_text(words)
    expect(page.locator("#output")).to_contain_text(f"parsing {MARKUP}")
    assert page.locator("main img, main script").count() == 0

    gate.open()
    with pytest.raises(KeyError):
        try:
            {}[treadle.get(held)]
        finally:
            treadle.shutdown()
    expect(page.locator("#totals .outcome")).to_have_text("failed")
    expect(page.locator("#error")).to_contain_text("{}[treadle.get(held)]")
    page.locator("#home").click()
    expect(page.locator("#past-jobs")).to_contain_text("KeyError")

    page.goto(run("dashboard", "--address", alive()[1]["address"]).strip())
    expect(page.locator("#past-jobs .outcome")).to_have_text("failed")
    assert "KeyError" not in page.content()
    page.locator("#past-jobs a").click()
    expect(page.locator("#functions tr", has_text="load")).to_contain_text("1 of 1")
    expect(page.locator("#withheld")).to_be_visible()
    assert not any(words in page.content() for words in ("KeyError", "ValueError", "parsing"))


def test_the_page_says_that_jobs_may_be_missing_until_the_history_has_been_read(page, tmp_path):
    (unreadable := tmp_path / "history" / "jobs-old.redb").mkdir(0o700, parents=True)
    up("--history-dir", unreadable.parent)
    page.goto(run("dashboard").strip())
    expect(page.locator("#past-jobs")).to_contain_text("Jobs may be missing")
    unreadable.rmdir()
    expect(page.locator("#past-jobs")).to_have_text("No job has ended yet.")
