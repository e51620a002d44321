"""Extracts the program from a page of the documents. tests/project/test_documents.py gives the rules."""

import re
from pathlib import Path

BLOCK = re.compile(r"^(?:<!-- (run|not run)[^\n]*-->\n)?```(\w*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def program_of(page: Path) -> str:
    steps = []
    for remark, language, code in BLOCK.findall(page.read_text()):
        if language == "python" and remark != "not run":
            steps.append(code)
        elif remark == "run":
            steps.append(f"import subprocess\nsubprocess.run(['sh', '-ec', {code!r}], check=True)\n")
    return "\n".join(steps)


def promised_by(program: str) -> list[str]:
    return re.findall(r"^\s*print\(.*\)  # (.*)$", program, re.MULTILINE)
