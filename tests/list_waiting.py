"""Prints the tests that mostly wait, and so need a lane of only one core.

make test-python LEFT_OUT=known_issue && python tests/list_waiting.py target/python.xml > tests/waiting.txt
"""

import sys
from xml.etree import ElementTree

LEAST_SECONDS = 3
MOST_CORES = 0.3

found = []
for case in ElementTree.parse(sys.argv[1]).iter("testcase"):
    seconds, cpu = float(case.attrib["time"]), case.find("properties/property[@name='cpu_s']")
    if cpu is not None and seconds > LEAST_SECONDS and float(cpu.attrib["value"]) < MOST_CORES * seconds:
        found.append(f"{case.attrib['classname'].replace('.', '/')}.py::{case.attrib['name']}")
print(*sorted(found), sep="\n")
