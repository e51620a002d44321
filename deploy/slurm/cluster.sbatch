#!/usr/bin/env bash
# Starts a Treadle node on each machine of a Slurm job.
#
#   sbatch --nodes 40 --exclusive cluster.sbatch python nightly.py   runs a program on the cluster, and ends with it
#   sbatch --nodes 40 --exclusive cluster.sbatch                     keeps the cluster until the job is cancelled
#
# `treadle` must be on PATH on every machine, and they must share the folder from which you submit.
#
#SBATCH --job-name=treadle
#SBATCH --ntasks-per-node=1
# This asks for all of each machine's memory. Give sbatch --mem to ask for less, and the stores shrink to match.
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail

shared=$(mktemp --directory "$PWD/treadle-$SLURM_JOB_ID.XXXX")
# Others may be able to replace the shared folder. So each machine keeps the key in a folder of its own, and never reads it
# from there. The copy in the shared folder is for you to connect with.
private=$(mktemp --directory)
export TREADLE_KEY_FILE=$private/cluster.key
# Ending srun would kill the nodes at once. They are sent SIGINT instead, so that they delete their files.
trap 'scancel --quiet --signal=INT "$SLURM_JOB_ID" || true; wait; rm -r "$private" "$shared"' EXIT
treadle key "$TREADLE_KEY_FILE" >/dev/null
install --mode=600 "$TREADLE_KEY_FILE" "$shared/cluster.key"

# This function runs on each machine. A node takes any free port and prints its address, so clusters can share machines.
run_node() {
    # The history ends with the cluster.
    private=$(mktemp --directory)
    trap 'rm -r "$private"' EXIT
    export TREADLE_KEY_FILE=$private/cluster.key
    (umask 077 && echo "$CLUSTER_KEY" >"$TREADLE_KEY_FILE")
    unset CLUSTER_KEY
    set -o noclobber # A link that someone has left in the shared folder must not lead to the loss of a file.
    local options=(--listen 0.0.0.0 --cpus "$SLURM_CPUS_ON_NODE" --history-dir "$private/history")
    if ((SLURM_NODEID > 0)); then
        until [[ -s $1/address-0 ]]; do sleep 0.2; done
        options+=(--join "$(head -n 1 "$1/address-0")")
    fi
    trap : INT TERM # Slurm signals the node too, and this shell must outlast it.
    treadle node "${options[@]}" >"$1/address-$SLURM_NODEID"
}
export -f run_node
# No machine is special once it has joined, so the others carry on when one fails.
CLUSTER_KEY=$(<"$TREADLE_KEY_FILE") \
    srun --whole --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL bash -c 'export -fn run_node; run_node "$0"' "$shared" &
unset -f run_node

until (($(find "$shared" -name 'address-*' -size +0 | wc -l) == SLURM_JOB_NUM_NODES)); do
    if ((SECONDS > 120)) || [[ -z $(jobs -rp) ]]; then
        echo "Not every node started. Their errors are above." >&2
        exit 1
    fi
    sleep 0.2
done
TREADLE_ADDRESS=$(head -n 1 "$shared/address-0")
export TREADLE_ADDRESS
echo "export TREADLE_ADDRESS=$TREADLE_ADDRESS TREADLE_KEY_FILE=$shared/cluster.key"

if (($# > 0)); then "$@"; else wait; fi
