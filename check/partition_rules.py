"""The rules for what a partition may only delay: a read that has to be relayed, and an actor that is starting."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from check.actors import may_have_died
from check.history import HEAL_S, Fault, Findings, History, Request, process_of
from check.reachability import BYPASS_S, RELAY_AFTER_S


def reads_bypass_partitions(history: History) -> Findings:
    """A read across a partial partition succeeds in time. An actor's read is timed from the driver's call."""
    for partition in history.faults:
        for request in _reads_across(history, partition):
            if request.tells_of_loss or request.end - (request.ask.get("since") or request.start) > RELAY_AFTER_S:
                yield f"A read did not bypass a partition in time: {request}"


def starting_actors_answer(history: History) -> Findings:
    """An actor that is called until after the last heal answers, unless it may have been killed."""
    calls = _calls(history)
    for event in history.events["awaited"]:
        name = event["actor"]
        if not any(each.confirmed for each in calls[name]) and not may_have_died(history, name, event["time"]):
            yield f"{name} had answered no call at {event['time']:.2f}"


def coverage(history: History) -> Counter[str]:
    """Counts the cases that these rules had to judge, for the report."""
    reads = [each for partition in history.faults for each in _reads_across(history, partition) if each.confirmed]
    twice = [each for each in reads if history.objects[each.ask["names"][0]]["copies"] > 1]
    delayed = [each for each in twice if each.end - each.start >= BYPASS_S]
    calls = _calls(history)
    told = {
        event["actor"]: request.end
        for event in history.events["awaited"]
        for request in reversed(calls[event["actor"]])
        if "ActorUnavailableError" in request.error and calls[event["actor"]][-1].confirmed
    }
    return Counter(
        {
            "gets across a partition, of an only copy": len(reads) - len(twice),
            "gets across a partition, that waited for a bypass though the object had two copies": len(delayed),
            "starting actors that were unavailable, and then answered": len(told),
            "starting actors that were unavailable before their constructor began, and then answered": sum(
                history.births[name][0]["time"] > time for name, time in told.items()
            ),
        }
    )


def _reads_across(history: History, partition: Fault) -> Iterator[Request]:
    """Yields each `get` of one stored object that was made beyond the partition, and was saved before it began.

    The owner's node must be on neither side. No other fault may overlap the read, or have moved the object's copies.
    """
    others = [each for each in history.faults if each is not partition and each.kind != "clock"]
    for request in history.requests if partition.sides else []:
        if (
            request.ask["verb"] != "get"
            or len(request.ask["names"]) > 1
            or not partition.start < request.start < partition.end
        ):
            continue
        [name] = request.ask["names"]
        declared, owner = history.objects[name], process_of(history.objects[name])
        if (
            "copies" in declared
            and history.saved_at(name) < partition.start
            and not history.is_small(name)
            and set() < history.makers(name) <= partition.beyond(request.ask["host"])
            and history.nodes_of(process_of(request.ask), partition.start, request.end) == {request.ask["host"]}
            and not history.nodes_of(owner, partition.start, request.end) & partition.nodes
            and not history.has_ended(owner, declared["time"], request.end)
            and not any(
                each.overlaps(
                    declared["time"] if each.nodes and not each.harmless else request.start,
                    request.end,
                    lingering=HEAL_S,
                )
                for each in others
            )
        ):
            yield request


def _calls(history: History) -> dict[str, list[Request]]:
    """Returns the requests for each actor's replies, in order."""
    calls = defaultdict(list)
    for request in history.requests:
        if actor := history.objects[request.ask["names"][0]].get("actor"):
            calls[actor].append(request)
    return calls


PARTITION_RULES: list[Callable[[History], Findings]] = [reads_bypass_partitions, starting_actors_answer]
