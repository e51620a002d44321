"""The journal's index is complete, its entries are short, and its links and commands lead to files that exist."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.treadle_only("this is Treadle's journal")

ROOT = Path(__file__).parents[2]
JOURNAL = ROOT / "journal"
INDEX = JOURNAL / "README.md"
PAGES = sorted(JOURNAL.rglob("*.md"))
BUGS = sorted(set(JOURNAL.glob("bugs/*.md")) - {JOURNAL / "bugs/README.md"})
HEADINGS_OF_A_BUG = ["How it showed", "The cause", "The fix", "The cost", "The test"]
LONGEST_ENTRY_LINES = 150
# A command may run a script from the repository's root, or after changing to one of the other folders.
SCRIPT_FOLDERS = [ROOT, ROOT / "bench", ROOT / "bench/night", ROOT / "bench/storms"]


def links_in(page):
    """Yields the file and the anchor of each relative link. The anchor is empty if the link has none."""
    for target in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", page.read_text()):
        path, _, anchor = target.partition("#")
        yield ((page.parent / path).resolve() if path else page.resolve()), anchor


def anchors_in(page):
    headings = re.findall(r"^#+ (.*)$", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def scripts_in(page):
    """The scripts that the page runs with Python, and any other that it names by a path in `bench` or `tests`."""
    text = page.read_text()
    run = re.findall(r"\bpython3? ([\w/]+\.py)", text)
    return run + re.findall(r"(?:`|pytest )((?:bench|tests)/[\w/]+\.py)", text)


def test_the_index_lists_every_entry_and_log():
    listed = {path for path, _ in links_in(INDEX)}
    assert [page.name for page in PAGES if page not in [INDEX, *BUGS] and page.resolve() not in listed] == []


def test_every_bug_has_a_whole_account():
    headings = {page.name: re.findall(r"^## (.*)$", page.read_text(), re.MULTILINE) for page in BUGS}
    assert [name for name, found in headings.items() if found != HEADINGS_OF_A_BUG] == []


def test_every_bug_says_who_found_it():
    assert [page.name for page in BUGS if "Found by " not in page.read_text()] == []


def test_no_entry_is_too_long():
    lengths = {page.name: len(page.read_text().splitlines()) for page in JOURNAL.glob("*.md") if page != INDEX}
    assert {name: lines for name, lines in lengths.items() if lines > LONGEST_ENTRY_LINES} == {}


def test_every_relative_link_leads_somewhere():
    pages = [*PAGES, *ROOT.glob("*.md"), ROOT / "bench/night/README.md"]
    broken = [
        f"{page.name}: {path.name}#{anchor}"
        for page in pages
        for path, anchor in links_in(page)
        if not path.exists() or (anchor and path.suffix == ".md" and anchor not in anchors_in(path))
    ]
    assert broken == []


def test_every_script_that_is_named_exists():
    missing = [
        f"{page.name}: {script}"
        for page in PAGES
        for script in scripts_in(page)
        if not any((folder / script).exists() for folder in SCRIPT_FOLDERS)
    ]
    assert missing == []


def test_every_source_file_and_folder_that_the_architecture_names_exists():
    sources = {"py": ROOT / "crates/treadle-py/src", "": ROOT / "crates/treadle-core/src"}
    named = re.findall(r"`(?:(py)/|(?=(?:owner|node|protocol)/))([\w/.]+)`", (ROOT / "ARCHITECTURE.md").read_text())
    assert named
    assert [path for crate, path in named if not (sources[crate] / path).exists()] == []
