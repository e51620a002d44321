"""The code in the documents runs, and so do the examples.

A page's Python blocks run in order as one program, unless `<!-- not run: why -->` comes before one. A shell block joins
them if `<!-- run -->` does. Where a `print` ends with a comment, the comment is what it must print.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import treadle
from support.documents import program_of, promised_by

pytestmark = pytest.mark.treadle_only("these are Treadle's documents")

ROOT = Path(__file__).parents[2]


def output_of(script, folder):
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    environment = os.environ | {"PATH": path, "PYTHONUNBUFFERED": "1"}
    return subprocess.check_output([sys.executable, script], cwd=folder, env=environment, text=True)


PAGES = [page for page in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))] if program_of(page)]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_a_pages_code_prints_what_it_says(page, tmp_path):
    program = program_of(page)
    (tmp_path / "page.py").write_text(program)
    promised = promised_by(program)
    assert [line for line in output_of("page.py", tmp_path).splitlines() if line in promised] == promised


@pytest.mark.parametrize(
    ("example", "words"),
    [
        ("group_by.py", "5,000 customers, and one process agrees"),
        ("join_parquet.py", "and pandas agrees"),
        ("skewed_join.py", "and one process agrees"),
        ("parameter_search.py", "rate 0.01 and decay 0.001"),
        ("killed_node.py", "The answer is right."),
    ],
)
def test_an_example(example, words, tmp_path):
    assert words in output_of(ROOT / "examples" / example, tmp_path)


def test_every_page_is_in_the_sites_menu():
    menu = re.findall(r": (\S+\.md)$", (ROOT / "mkdocs.yml").read_text(), re.MULTILINE)
    assert sorted(menu) == sorted(page.name for page in ROOT.glob("docs/*.md"))


def test_the_known_issues_name_the_script_of_every_open_bug_and_no_other():
    known_issues = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    known_issues += (ROOT / "docs/known-issues.md").read_text()
    named = re.findall(r"\w+", " ".join(re.findall(r"\((`\w+`(?:,\s+`\w+`)*)\)", known_issues)))
    assert sorted(named) == sorted(script.stem for script in ROOT.glob("tests/known_issues/*/*.py"))


def test_the_reference_has_every_public_function_and_class():
    listed = set(re.findall(r"^::: treadle\.(\w+)", (ROOT / "docs/api.md").read_text(), re.MULTILINE))
    assert set(treadle.__all__) - listed == {"Context"}  # Only `init` makes one.
