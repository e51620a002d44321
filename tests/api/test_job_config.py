"""`init` takes a job's settings from a `JobConfig`."""

import os

import pytest

import treadle
from treadle.job_config import JobConfig


@treadle.remote
def settings():
    return os.environ.get("COLOUR"), treadle.get_runtime_context().namespace


def test_a_job_config_gives_the_runtime_env_and_the_namespace(shared_cluster):
    config = JobConfig(runtime_env={"env_vars": {"COLOUR": "red"}}, metadata={"team": "a"})
    config.set_ray_namespace("night")
    config.set_metadata("run", "7")
    treadle.init(address=shared_cluster.address, job_config=config)
    assert treadle.get(settings.remote()) == ("red", "night")
    assert config.metadata == {"team": "a", "run": "7"}


def test_the_keywords_of_init_replace_the_job_configs_values(shared_cluster):
    config = treadle.job_config.JobConfig(runtime_env={"env_vars": {"COLOUR": "red"}}, ray_namespace="night")
    runtime_env = {"env_vars": {"OTHER": "1"}}
    treadle.init(address=shared_cluster.address, job_config=config, runtime_env=runtime_env, namespace="day")
    assert treadle.get(settings.remote()) == (None, "day")


@pytest.mark.differs_from_ray("Ray then loads every function from those folders too")
def test_workers_import_from_the_code_search_path(shared_cluster, tmp_path):
    (tmp_path / "searched.py").write_text("ANSWER = 42")
    treadle.init(address=shared_cluster.address, job_config=JobConfig(code_search_path=[str(tmp_path)]))
    assert treadle.get(treadle.remote(lambda: __import__("searched").ANSWER).remote()) == 42


def test_bad_settings_are_refused():
    with pytest.raises(ValueError, match="lifetime"):
        JobConfig(default_actor_lifetime="for ever")
    with pytest.raises(TypeError, match=r"code.search.path"):
        JobConfig(code_search_path="one folder")
