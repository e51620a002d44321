"""Runs every rule on recorded histories, and prints the violations and counts of what the runs covered."""

import re
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check import partition_rules
from check.allowed_errors import ALLOWED_ERRORS, justify_error
from check.history import BOUND_S, History, process_of
from check.reachability import was_relayed
from check.result_rules import RESULT_RULES
from check.rules import RULES, is_planned
from check.work_rules import WORK_RULES

_SHOWN = 3


def report(folders: Sequence[Path]) -> bool:
    """Returns whether every promise was kept. Each folder gets a file that lists all its violations."""
    totals: Counter[str] = Counter()
    with ProcessPoolExecutor(4) as pool:
        for folder, (counts, findings) in zip(folders, pool.map(_judge, folders), strict=True):
            totals.update(counts)
            for rule, found in findings.items():
                for finding in found[:_SHOWN]:
                    print(f"VIOLATION in {folder}, {rule}: {finding}")
    for what, count in sorted(totals.items()):
        print(f"{count:>9,}  {what}")
    return not totals["violations"]


def _judge(folder: Path) -> tuple[Counter[str], dict[str, list[str]]]:
    history = History.load(folder)
    rules = RULES + WORK_RULES + partition_rules.PARTITION_RULES + RESULT_RULES
    findings = {rule.__name__: [_with_context(history, each) for each in rule(history)] for rule in rules}
    lines = [f"{rule}: {finding}\n" for rule, found in findings.items() for finding in found]
    (folder / "violations.txt").write_text("".join(lines))
    counts = _coverage(history)
    counts.update({"violations": len(lines)} | {f"violations: {rule}": len(each) for rule, each in findings.items()})
    return counts, findings


def _with_context(history: History, finding: str) -> str:
    """Adds to a finding the last three faults before the moment that the finding mentions."""
    finding = " ".join(finding.split())
    if not (moment := re.search(r" at (\d+\.\d+)(?:, after (\d+\.\d) s)?", finding)):
        return finding
    start, length = float(moment[1]), float(moment[2] or 0)
    return finding + "".join(
        f"\n    {fault.start - start:+.1f} to {fault.end - start:+.1f} s: "
        f"{fault.label} {sorted(fault.nodes) or sorted(fault.processes)}"
        for fault in [fault for fault in history.faults if fault.start < start + length][-3:]
    )


def _coverage(history: History) -> Counter[str]:
    counts = Counter(
        f"faults: {fault.label}{', over 30 s' if fault.end - fault.start > BOUND_S else ''}" for fault in history.faults
    )
    counts.update(partition_rules.coverage(history))
    counts["faults"] = len(history.faults)
    destructive = [fault for fault in history.faults if fault.destroys_copies]
    counts["faults that destroyed copies"] = len(destructive)
    counts["faults that destroyed copies, and made clause (a) apply"] = sum(
        len(later.nodes) > 1 or any(each.start < later.start < each.repair_due for each in destructive)
        for later in destructive
    )
    counts["outages between two hosts, by the probe"] = len(history.outages)
    counts["pairs of hosts that a heal reached over 1 s late"] = sum(
        each.end - each.start > 1 for each in history.late_heals
    )
    counts.update(f"comparisons: {each['about']}" for each in history.events["compared"])
    counts["files read back"] = len(history.events["file"])
    counts["lives of named runs that adopted results"] = len(history.events["adopted"])
    counts.update(f"gangs, listings and lives that ended with {each['error']}" for each in history.events["gave_up"])
    counts["short jobs"] = len(history.events["job"])
    counts["listings of the job history"] = len(history.events["listed"])
    counts["nondeterministic streams"] = sum(bool(each.get("varies")) for each in history.events["declare"])
    counts["objects"] = len(history.objects)
    counts["actor calls run"] = len(history.events["called"])
    counts["actor restarts"] = sum(len(births[1:]) for births in history.births.values())
    counts["submissions refused"] = len(history.events["refused"])
    counts["looks at values that were held"] = sum(len(each["digests"]) for each in history.events["looked"])
    counts["tasks run on several CPUs"] = sum(each["cpus"] > 1 for each in history.events["ran"])
    made = Counter(name for event in history.events["made"] for name in event["digests"])
    counts["objects made twice"] = sum(times > 1 for times in made.values())
    counts.update({f"errors: {reason}": 0 for reason in ALLOWED_ERRORS})
    node_failures = [fault for fault in history.harmful_faults if fault.nodes]
    for request in history.requests:
        counts[f"requests: {request.ask['verb']}"] += 1
        if "interrupted" in request.answer:
            counts[f"requests of tasks, interrupted by {request.answer['interrupted']}"] += 1
        if request.error and not request.ask.get("again") and not is_planned(history, request):
            counts[f"errors: {justify_error(history, request) or 'NOT ALLOWED'}"] += 1
        if request.ask.get("again") and request.confirmed:
            counts["objects that were reported lost, and read later"] += 1
        counts["gets that were relayed around a partition"] += was_relayed(history, request)
        owners = {process_of(history.objects[name]) for name in request.ask["names"]}
        counts["gets from 16 owners or more"] += len(owners) >= 16
        for name in request.answer.get("digests", []):
            declared, saved = history.objects[name], history.saved_at(name)
            if not declared.get("pure") and any(saved < each.start < request.start for each in node_failures):
                counts["reads, after a node failed, of what was saved and cannot be recomputed"] += 1
            if history.heirs(name) and history.has_ended(process_of(declared), declared["time"], request.start):
                counts["reads of what a task or an actor returned, after its process had died"] += 1
    return counts
