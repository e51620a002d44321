"""The dashboard, in a real browser."""

import os
import signal

import pytest

import treadle
from support.command import alive, run, up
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

    os.kill(frozen["pid"], signal.SIGSTOP)
    expect(page.locator("#unhealthy")).to_have_text(f"{frozen['address']} not answering")
    os.kill(frozen["pid"], signal.SIGCONT)
    expect(page.locator(".tile.alive")).to_have_count(30)

    os.kill(serving["pid"], signal.SIGKILL)
    page.locator("#connection a").first.click()
    expect(page.locator(".tile.alive")).to_have_count(29)
    expect(page.locator("#failures")).to_contain_text(f"the node at {serving['address']} died")
