# The Slurm script started no node in a team's folder

## How it showed

Submitted from a folder that a group can write to, every node ended with "cannot keep the job history".

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node refuses a history folder that another user could replace, and the script kept the history below the folder from
which it was submitted.

## The fix

Each machine keeps the history in a temporary folder of its own, and removes it when its node ends. The script always
deleted the history with the cluster.

## The cost

A shell stays beside each node. A machine that crashes may keep that folder.

## The test

`test_the_sbatch_script_runs_in_a_folder_that_a_team_shares` in `tests/operations/test_deploy.py`.
