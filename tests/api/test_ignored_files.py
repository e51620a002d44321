"""Ignored files cost a job nothing unless its tasks use them."""

import os

import pytest

from support import ON_RAY, eventually

pytestmark = pytest.mark.treadle_only("these are rules of Treadle's own")

if not ON_RAY:
    from treadle._runtime_env import archives
    from treadle.exceptions import RuntimeEnvSetupError
    from treadle.job_submission import JobSubmissionClient


def run(cluster, folder, program):
    (folder / "night.py").write_text(program)
    (folder / ".gitignore").write_text("*.log\ncache/")
    client = JobSubmissionClient(cluster.address)
    job = client.submit_job(entrypoint="python night.py", runtime_env={"working_dir": folder})
    eventually(lambda: client.get_job_status(job).is_terminal())
    return client.get_job_status(job), client.get_job_logs(job)


def test_an_ignored_file_that_does_not_fit_fails_only_its_readers(shared_cluster, tmp_path):
    program = """if True:
        import os, pathlib, shutil, pytest, treadle
        os.mkdir("cache")
        open("cache/large", "w").truncate(300 << 20)
        open("cache/small", "w").truncate(7)
        total = treadle.remote(lambda names: sum(len(it.read_bytes()) for it in pathlib.Path("cache").glob(names)))
        assert treadle.get(total.remote("s*")) == 7
        with pytest.raises(OSError, match="cache/large"):
            treadle.get(total.remote("*"))
        look = treadle.remote(lambda path: (os.path.exists(path), os.path.isfile(path)))
        assert treadle.get([look.remote("cache/large"), look.remote("cache/none")]) == [(True,) * 2, (False,) * 2]
        shutil.rmtree("cache")
    """
    status, output = run(shared_cluster, tmp_path, program)
    assert status == "SUCCEEDED", output
    assert "such as cache/large" in output


@pytest.mark.parametrize("look", ["None", "open('job.log').read()", "os.stat('job.log')", "os.listdir('cache')"])
def test_a_log_keeps_no_marked_task_from_being_adopted_and_its_readers_run(shared_cluster, tmp_path, look):
    program = f"""if True:
        import os, pathlib, time, treadle
        os.mkdir("cache")
        for name in ("job.log", f"cache/{{time.time_ns()}}"):
            pathlib.Path(name).write_text(str(time.time_ns()))
        treadle.init(resume={os.urandom(8).hex()!r})
        ref = treadle.remote(resume={look == "None" or None})(lambda: (time.time_ns(), {look}, bytes(200_000))).remote()
        print("stamp", treadle.get(ref)[0])
        raise RuntimeError("a later step fails")
    """
    outputs = [run(shared_cluster, tmp_path, program)[1] for _ in range(2)]
    first, second = (output.split("stamp ")[1].split()[0] for output in outputs)
    assert (first == second) == (look == "None"), outputs


def test_folders_do_not_count_as_files(tmp_path, monkeypatch):
    monkeypatch.setattr(archives, "MOST_FILES", 2)
    for name in "abcde":
        (tmp_path / "project" / name).mkdir(parents=True)
        (tmp_path / "project" / name / "image.jpg").touch()
    archives.unpack(archives.pack(tmp_path / "project", under="", excludes=["*.jpg"]), tmp_path / "copy")
    assert sorted(os.listdir(tmp_path / "copy")) == list("abcde")
    for obeys in (True, False):
        with pytest.raises(RuntimeEnvSetupError, match="more than 2 files"):
            archives.pack(tmp_path / "project", under="", excludes=[], obeys_ignore_files=obeys)
