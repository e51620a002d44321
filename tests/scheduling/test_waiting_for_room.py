"""A job whose results would not fit waits for the jobs that hold the room, and says so."""

import os
import time

import pytest

import treadle
from support import MIB, ON_RAY, eventually
from support.command import ask, run
from support.processes import driver
from treadle.exceptions import OutOfDiskError

if ON_RAY:
    pytest.skip("treadle_only: Ray admits every job", allow_module_level=True)

from support.fleets import connected_fleet

#: Two nodes hold 200 MiB in all, and each result takes 2 MiB with its copy.
SMALL_NODES = {"cpus": 1, "object_store_memory": "20MiB", "spill_limit": "80MiB"}

HOLDER = """
treadle.init({address!r})
make = treadle.remote(lambda: bytes(2**20))
refs = [make.remote() for _ in range(60)]
treadle.wait(refs, num_returns=len(refs), fetch_local=False)
say(treadle.get_runtime_context().get_job_id())
input()
"""


@treadle.remote(max_retries=0)
def make(number, log=None):
    log and log.add(str(number))
    return bytes([number % 256]) * MIB


@treadle.remote
def total(*parts):
    return sum(part[0] for part in parts)


def test_a_job_waits_for_room_says_who_has_it_and_goes_on_when_that_ends(capfd, log):
    with connected_fleet(2, **SMALL_NODES) as fleet:
        address = fleet.members[0].address
        with driver(HOLDER.format(address=address), os.environ | {"TREADLE_USER": "ann"}) as holder:
            named = f"job {holder.hear()} has 120."
            refs = [make.remote(number, log) for number in range(60)]
            answer = total.remote(*refs)
            eventually(lambda: named in treadle.why(refs[-1]))
            assert "it needs 120." in treadle.why(answer) and "ann's" in treadle.why(answer)
            assert named in run("jobs", "--address", address)
            eventually(lambda: "This job waits for room" in capfd.readouterr().err)
            small = "treadle.init({!r}); say(len(treadle.get(treadle.remote(lambda: bytes(2**20)).remote())))"
            with driver(small.format(address)) as small_job:
                assert small_job.hear() == str(MIB)
            assert len(log.lines()) < 15
            holder.resume()
            assert treadle.get(answer) == sum(range(60))
        assert sorted(map(int, log.lines())) == list(range(60))
        job = treadle.get_runtime_context().get_job_id()
        profile = lambda: ask("jobs", job, "--profile", "--address", address) or {"causes": []}  # noqa: E731
        eventually(lambda: "room" in [cause["kind"] for cause in profile()["causes"]])


def test_a_job_that_is_larger_than_the_cluster_fails_early_and_says_what_it_needs(log):
    with connected_fleet(2, **SMALL_NODES):
        slow = treadle.remote(lambda number: (log.add("ran") and time.sleep(0.05)) or bytes(MIB))
        with pytest.raises(OutOfDiskError, match=r"needs about 800\.\d MiB .* hold only 200\.0 MiB"):
            treadle.get(total.remote(*[slow.remote(number) for number in range(400)]))
        assert len(log.lines()) < 90


def test_a_pipeline_that_is_larger_than_the_cluster_runs_beside_another_job():
    with connected_fleet(2, **SMALL_NODES) as fleet, driver(HOLDER.format(address=fleet.members[0].address)) as holder:
        holder.hear()
        assert treadle.get([total.remote(make.remote(number)) for number in range(200)]) == list(range(200))


SERVICE = """
import time
treadle.init({address!r})
refs = [treadle.put(bytes(2**20)) for _ in range({mib})]
treadle.get(refs)
say("up")
while True:
    time.sleep(treadle.get(treadle.remote(lambda: 0.2).remote()))
"""


@pytest.mark.parametrize("job", ["large", "skewed", "replacing"])
def test_a_job_that_fits_beside_a_service_does_not_wait_for_it_to_end(job):
    with (
        connected_fleet(2, **SMALL_NODES) as fleet,
        driver(SERVICE.format(address=fleet.members[0].address, mib=5)) as service,
    ):
        service.hear()
        if job == "skewed":
            skewed = treadle.remote(lambda number: time.sleep(0.01) or bytes(1000 if number else 4 * MIB))
            refs = [skewed.remote(number) for number in range(300)]
        else:
            refs = [make.remote(number) for number in range(80 if job == "large" else 46)]
        if job == "replacing":
            treadle.wait(refs, num_returns=len(refs), fetch_local=False)
            step = treadle.remote(lambda part: time.sleep(0.05) or part[::-1])
            refs = [step.remote(ref) for ref in refs]
        assert all(treadle.get(treadle.remote(lambda part: len(part)).remote(ref), timeout=25) for ref in refs[::10])


@pytest.mark.parametrize("order", ["forwards", "backwards", "in batches", "by tasks"])
def test_a_job_that_drops_what_it_has_read_goes_on_beside_a_holder_of_half_the_room(order):
    with (
        connected_fleet(2, **SMALL_NODES) as fleet,
        driver(SERVICE.format(address=fleet.members[0].address, mib=50)) as service,
    ):
        service.hear()
        kept = [treadle.put(bytes(MIB)) for _ in range(15)]
        slow = treadle.remote(max_retries=0)(lambda number: time.sleep(0.05) or bytes([number]) * MIB)
        refs, read = [slow.remote(number) for number in range(60)], 0
        if order == "backwards":
            refs.reverse()
        if order == "by tasks":
            refs = [total.remote(*refs[first : first + 4]) for first in range(0, 60, 4)]
        batch = 5 if order == "in batches" else 1
        while refs:
            read += sum(it if order == "by tasks" else it[0] for it in treadle.get(refs[:batch], timeout=25))
            del refs[:batch]
        assert read == sum(range(60)) and len(treadle.get(kept)) == 15


@pytest.mark.parametrize(
    ("job", "neighbour_mib"), [("waits", 5), ("one by one", 5), ("large ends", 5), ("zipped", 5), ("waits", 50)]
)
def test_a_job_whose_real_bytes_fit_is_neither_refused_nor_held_for_its_estimate(job, neighbour_mib):
    with (
        connected_fleet(2, **SMALL_NODES) as fleet,
        driver(SERVICE.format(address=fleet.members[0].address, mib=neighbour_mib)) as service,
    ):
        service.hear()
        slow = treadle.remote(max_retries=0)(lambda size: time.sleep(0.01) or bytes(size))
        sizes = {"large ends": [5 * MIB, *[MIB // 8] * 158, 5 * MIB], "zipped": [MIB] * 150}.get(job)
        sizes = sizes or [MIB // 2] * (300 if neighbour_mib == 5 else 120)
        if job == "zipped":
            other = treadle.remote(lambda: time.sleep(0.01) or bytes(MIB))
            combine = treadle.remote(lambda left, right: min(len(left), len(right)))
            assert (
                treadle.get([combine.remote(slow.remote(size), other.remote()) for size in sizes], timeout=40) == sizes
            )
            return
        refs, read = [slow.remote(size) for size in sizes], 0
        while refs:
            if job == "waits":
                batch, refs = treadle.wait(refs, num_returns=20, timeout=25)
                assert len(batch) == 20
            else:
                count = 20 if job == "one by one" else len(refs)
                batch, refs = refs[:count], refs[count:]
            if job == "one by one":
                read += sum(len(treadle.get(ref, timeout=25)) for ref in batch)
            else:
                read += sum(map(len, treadle.get(batch, timeout=25)))
            del batch
        assert read == sum(sizes)


TOO_LARGE = """
import time
treadle.init({address!r})
slow = treadle.remote(lambda: time.sleep(0.05) or bytes(2**20))
refs = [slow.remote() for _ in range(300)]
treadle.wait(refs, num_returns=len(refs), fetch_local=False)
"""


def test_a_job_that_is_larger_than_the_cluster_takes_no_room_from_a_running_one_and_is_to_be_refused(capfd):
    with connected_fleet(2, **SMALL_NODES) as fleet:
        address = fleet.members[0].address
        refs = [make.remote(number) for number in range(12)]
        treadle.wait(refs, num_returns=len(refs), fetch_local=False)
        # A running task keeps this job from counting as idle.
        running = treadle.remote(num_cpus=0)(lambda: time.sleep(600)).remote()
        with driver(TOO_LARGE.format(address=address)):
            eventually(lambda: "s unless room is freed" in capfd.readouterr().err)
            refs += [make.remote(number) for number in range(12, 30)]
            assert treadle.get(total.remote(*refs), timeout=15) == sum(range(30))
        treadle.cancel(running, force=True)


def test_tasks_of_unknown_size_that_wait_for_each_other_all_start_while_another_job_waits(gate):
    waiter = HOLDER.replace("lambda: ", "lambda: __import__('time').sleep(0.1) or ")
    with connected_fleet(2, **SMALL_NODES) as fleet:
        address = fleet.members[0].address
        with driver(SERVICE.format(address=address, mib=55)) as service:
            service.hear()
            with driver(waiter.format(address=address)):
                eventually(lambda: "waits for room" in run("jobs", "--address", address))
                rank = treadle.remote(num_returns=4, num_cpus=0)(lambda: gate.hold() or range(4))
                rows = [rank.remote() for _ in range(4)]
                gate.wait_for(4)
                gate.open()
                assert treadle.get([row[3] for row in rows]) == [3] * 4
