"""A node dies with 200,000 tasks waiting on it. Each task must have its answer, or a typed error, within 30 seconds.

    python node_death.py [ROLE ...]                            kills a node of its own for each role
    python node_death.py --address A --victim HOST ROLE        waits until someone else takes that node down

The roles of the node:
    owner     a process there owns each task's input, which is pending
    holder    it has the first copy of each task's input
    host      the tasks would rather run there, and are queued behind one that never ends
    only      the tasks are queued there likewise, and may run nowhere else
    actor     the tasks are calls to an actor there, which hangs in the first call

With --address, a line on standard error says when all is ready. The fault may be of any kind: it is timed from the
node's last answer at its metrics address. The last line printed is the result, as JSON.
"""

import os
import signal
import sys
import time

from harness import Gate, Report, SmallGets, get, joined, living_nodes, on, parser, peak_mib, small_objects, until
from heartbeats import Heartbeats, scrape, total

import treadle
from treadle import exceptions

LIMIT_S = 30
PIECES_A_TASK = 100
PIECE_BYTES = 512


@treadle.remote
def echo(value, *_others):
    return value


@treadle.remote(num_returns=PIECES_A_TASK)
def make_pieces(first):
    return [number.to_bytes(PIECE_BYTES, "little") for number in range(first, first + PIECES_A_TASK)]


@treadle.remote
def read_piece(piece, _gate):
    return int.from_bytes(piece, "little")


@treadle.remote
def hang_on(node_id, number):
    if treadle.get_runtime_context().get_node_id() == node_id:
        signal.pause()
    return number


@treadle.remote(num_cpus=0)
class VictimActor:
    def submit(self, gate, count):
        return [echo.remote(number, gate[0]) for number in range(count)]

    def hang(self):
        signal.pause()


def as_owner(victim, gate, count):
    actor = on(victim, VictimActor).remote()
    inputs = get(actor.submit.remote([gate.ref], count))
    refs = [echo.remote(ref) for ref in inputs]
    until(lambda: total(living_nodes()[:1], "treadle_subscriptions") >= count, "every input has been subscribed")
    return refs, exceptions.OwnerDiedError, actor


def as_holder(victim, gate, count):
    make = on(victim, make_pieces, soft=True)
    inputs = [ref for first in range(0, count, PIECES_A_TASK) for ref in make.remote(first)][:count]
    treadle.wait(inputs, num_returns=count)
    return [read_piece.remote(ref, gate.ref) for ref in inputs], None, None


def as_host(victim, _gate, count):
    task = on(victim, hang_on, soft=True)
    return [task.remote(victim["NodeID"], number) for number in range(count)], None, None


def as_only_host(victim, _gate, count):
    task = on(victim, hang_on)
    errors = (exceptions.TaskUnschedulableError, exceptions.NodeDiedError)
    return [task.remote(victim["NodeID"], number) for number in range(count)], errors, None


def as_actors_host(victim, gate, count):
    actor = on(victim, VictimActor).remote()
    get(actor.submit.remote([gate.ref], 0))
    return [actor.hang.remote() for _ in range(count)], exceptions.RayActorError, actor


# Each role's function returns the tasks' refs, the error that they must end in if any, and a handle to keep alive.
ROLES = {"owner": as_owner, "holder": as_holder, "host": as_host, "only": as_only_host, "actor": as_actors_host}


def find_node(name: str) -> dict:
    def named() -> list[dict]:
        return [node for node in living_nodes() if name in (node["Address"], node["NodeManagerHostname"])]

    until(named, f"{name} is listed")
    return named()[0]


def await_fault(victim: dict) -> float:
    print(f"Ready: take down the node at {victim['Address']}", file=sys.stderr, flush=True)
    answered = time.monotonic()
    while scrape(victim["MetricsUrl"], timeout=1):
        answered = time.monotonic()
        time.sleep(0.05)
    return answered


def is_right(ref, number: int, error) -> bool:
    try:
        return treadle.get(ref, timeout=0) == number and error is None
    except exceptions.RayError as raised:
        return error is not None and isinstance(raised, error)


def storm(args, report: Report, role: str, victim: dict) -> None:
    others = [node for node in living_nodes() if node != victim]
    gate, heartbeats = Gate(), Heartbeats(others[: args.scrape])
    small_gets = SmallGets(others[-1], small_objects(SmallGets.OBJECTS))
    refs, error, _kept = ROLES[role](victim, gate, args.tasks)
    report.check(f"{role}: no task ends early", not treadle.wait(refs, timeout=1)[0])
    completed = treadle.as_completed(refs, timeout=None if args.address else 10 * LIMIT_S)

    if args.address:
        fault = await_fault(victim)
    else:
        fault = time.monotonic()
        os.kill(victim["Pid"], signal.SIGSTOP if args.freeze else signal.SIGKILL)
    if role == "holder":
        gate.open()
    ended = sum(1 for _ in completed)
    report.figure(f"{role}_s", time.monotonic() - fault, LIMIT_S)
    small_gets.stop(report, f"{role}_")
    heartbeats.stop(report, f"{role}_", node_is_down=True, may_give_up=True)
    right = sum(is_right(ref, number, error) for number, ref in enumerate(refs))
    report.check(f"{role}: every task ends as it should", right == ended == args.tasks)
    report.check(
        f"{role}: no other node is given up on",
        {it["NodeID"] for it in others} <= {it["NodeID"] for it in living_nodes()},
    )
    if args.freeze:
        os.kill(victim["Pid"], signal.SIGKILL)
    until(lambda: victim not in living_nodes(), "the node is known to be down")


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--tasks", type=int, default=200_000)
    options.add_argument("--freeze", action="store_true", help="freeze the node for good, instead of killing it")
    options.add_argument("--victim", help="with --address: the host or address of the node; not this driver's own")
    options.add_argument("roles", nargs="*", metavar="ROLE", default=list(ROLES), help=", ".join(ROLES))
    args = options.parse_args()
    if not set(args.roles) <= set(ROLES) or (args.address and (not args.victim or len(args.roles) != 1)):
        options.error(f"the roles are {', '.join(ROLES)}; with --address, give one of them and a --victim")
    with joined(args) as cluster:
        report = Report(args)
        for role in args.roles:
            storm(args, report, role, find_node(cluster.add_node().address if cluster else args.victim))
        report.figure("driver_peak_mib", peak_mib())
    report.end()


if __name__ == "__main__":
    main()
