# A start after `ResumeError` adopted results

## How it showed

A life diverged and lost its machine at once. The next life was offered its ledger, although the error says that the next start adopts nothing.

Found by the simulator's resumed scripts, seed 48001074.

## The cause

The program could have the error while the word to void the ledger was still on its way to the keepers.

## The fix

The failure waits until each keeper has acknowledged that word or is given up on, and for at most 15 s (`owner/resumption/divergences.rs`). A driver that dies sooner has promised nothing.
One that is cut off from all other keepers for longer, and then loses its machine, can still be followed by a life that meets the same error. Waiting longer would hang it.

## The cost

The error comes a tick later.

## The test

The one in that file. `no_life_of_a_random_script_sees_a_mixture` also passes with `RESUME_SEEDS=48001000..48001400`.
