"""The machine of an actor with `max_restarts` loses power. Calls that are made 6 to 12 s AFTER that, when the caller has long known the
node as suspect, fail for good with `ActorUnavailableError` ("may or may not have run"), although the actor is restarted at 15 s.
That breaks A2 (docs/ray.md: Treadle "promises to fail only a call that was in flight when the process died"; calls during a restart
wait), and "a suspect node gets no new work" (docs/promises.md). `--control` kills and restarts the node, which proves the death.

Cause: `CallQueue::next_action` in owner/tasks/state/call_queues.rs holds calls back only once the node is `GivenUp`. While it is
`Suspect` they are sent, and `abandon_calls_in_flight` later counts each of them as one that may have run.
"""

import os, sys, time, traceback
import treadle
from faultkit import Fleet
from treadle.util.scheduling_strategies import NodeAffinitySchedulingStrategy

CONTROL = "--control" in sys.argv
OK = "the calls that were made after the death waited for the restart"


@treadle.remote(max_restarts=-1)
class Server:
    def where(self):
        return treadle.get_runtime_context().get_node_id()


def outcome(ref):
    while True:
        try:
            return treadle.get(ref, timeout=60) and None
        except treadle.exceptions.RayActorError as error:
            if not isinstance(error, treadle.exceptions.ObjectLostError):
                return error
            time.sleep(1)


def main():
    with Fleet(networked=True) as fleet:
        home, _, machine = fleet.start(3)
        os.environ.update(fleet.remote_environment())
        with treadle.init(home.address):
            server = Server.options(
                scheduling_strategy=NodeAffinitySchedulingStrategy(machine.node_id, soft=True)
            ).remote()
            assert treadle.get(server.where.remote(), timeout=60) == machine.node_id
            if CONTROL:
                fleet.restart(machine)
            else:
                fleet.power_off(machine.host)
            died, calls = time.monotonic(), {}
            for second in (6, 8, 10, 12):
                time.sleep(max(0, died + second - time.monotonic()))
                calls[second] = server.where.remote()
            failed = {second: error for second, ref in calls.items() if (error := outcome(ref))}
            assert not outcome(server.where.remote())
            return (
                failed
                and f"calls made {list(failed)} s after the actor's machine lost power failed for good: {[*failed.values()][-1]!r}"
            )


if __name__ == "__main__":
    try:
        problem = main()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else f"ok: {OK}")
    sys.exit(1 if problem else 0)
