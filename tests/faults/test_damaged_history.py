"""What is left of the job history after a restart with a damaged file, an unreadable one, or no standby."""

import pytest

from support import eventually
from support.command import ask, attempt, run, up
from treadle.job_submission import JobStatus, JobSubmissionClient

pytestmark = [pytest.mark.treadle_only("Treadle's own command line"), pytest.mark.usefixtures("down")]


def start(folder, *options):
    return up("--object-store-memory=128MiB", "--history-dir", folder, *options)


def names():
    return {job["name"] for job in ask("jobs", "--all")["jobs"]}


def save(folder, name):
    run("submit", "--name", name, "sh", "-c", f"seq 3000; printf 'end of %s' {name}")
    eventually(
        lambda: any(f"end of {name}".encode() in it.read_bytes() for it in folder.glob("*.redb") if it.is_file())
    )


@pytest.mark.parametrize("mishap", ["copied while written", "record changed", "header changed"])
def test_a_damaged_file_gives_its_sound_jobs_and_is_warned_of_until_it_is_deleted(mishap, tmp_path):
    start(folder := tmp_path / "history")
    for name in "abcd":
        save(folder, name)
    [file] = folder.glob("*.redb")
    earlier = file.read_bytes()
    for name in "efg":
        save(folder, name)
    run("down")
    later = file.read_bytes()
    damaged, expected = {
        "copied while written": (later[:4096] + earlier[4096:], set("abcd")),
        "record changed": (later.replace(b'"name":"c"', b'"name":"x"'), set("abdefg")),
        "header changed": (later[:64] + b"\1" + later[65:192] + b"\1" + later[193:], set("abcdefg")),
    }[mishap]
    file.write_bytes(damaged)
    for _ in range(2):
        run("down")
        start(folder)
        eventually(lambda: names() == expected and "is damaged" in attempt("jobs", "--all").stderr)
    run("submit", "--id=new", "true")
    [kept] = folder.glob(f"{file.stem}.*.damaged")
    eventually(lambda: kept.name in run("logs"))
    kept.unlink()
    eventually(lambda: attempt("jobs", "--all").stderr == "", 60)
    assert names() > expected


def test_new_jobs_are_saved_beside_an_only_file_that_cannot_be_opened(tmp_path):
    # A folder is a file that not even root can open.
    (stand_in := tmp_path / "history" / "jobs-old.redb").mkdir(0o700, parents=True)
    start(stand_in.parent)
    save(stand_in.parent, "new")
    run("down")
    stand_in.rmdir()
    start(stand_in.parent)
    eventually(lambda: names() == {"new"})


def test_a_job_with_retries_has_failed_once_no_node_stands_by_for_it(tmp_path):
    client = JobSubmissionClient(start(folder := tmp_path / "history", "--nodes=2"))
    job = client.submit_job(entrypoint="sleep 600", retries=5)
    run("down")
    client = JobSubmissionClient(start(folder, "--nodes=2"))
    eventually(names)
    eventually(lambda: client.get_job_status(job) == JobStatus.FAILED)
