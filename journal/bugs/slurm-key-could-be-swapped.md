# Whoever could write to Slurm's submit folder could choose the key

## How it showed

The job's folder was replaced with another user's just before the nodes started. The cluster then ran with that user's key.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

`cluster.sbatch` kept the key in a private folder inside the submit folder, which a team may share. Anyone who can write
to a folder can rename what is in it, and a node trusts the owner of a key file that it is given.

## The fix

The key is made on the first machine's own disk, and reaches the others in the environment of `srun`. Each keeps it in a
temporary folder of its own. The shared folder has only a copy for the user to connect with, and the nodes' addresses,
which are of no use without the key. No file that exists there is overwritten.

## The cost

The program's `TREADLE_KEY_FILE` names a file that only its own machine has. Other machines use the printed path.

## The test

`test_whoever_can_change_the_submit_folder_cannot_choose_the_clusters_key`, in `tests/operations/test_deploy.py`.
