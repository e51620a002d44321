# Each `working_dir` of a task was kept until the job ended

## How it showed

A driver that gave each task a folder with other contents filled the store with their archives.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An environment named its archives by refs that were pickled by hand, and such a ref keeps its object until the job ends.

## The fix

An environment now has only the names of its archives. Templates, tasks and workers that have the environment hold
ordinary refs to them, and a finished task keeps those for its rerun. An archive that is still stored is used again.

## The cost

Files that are shipped again after their archive was freed are stored again, and get new workers. An archive that a
worker has shipped is now lost if that worker crashes, like any other put that it has not returned.

## The test

`test_a_tasks_working_dir_is_freed_once_nothing_has_its_environment` in `tests/api/test_task_environments.py`. The two
tests after it guard against freeing too early.
