# A failed `--id` was refused for an earlier life

## How it showed

A job lost its machine in silence, and the history dropped that life's record while the second life ran. After the second had failed, `submit` exited with 75, and `treadle stop` did not free the id. Found by fault tests of the operator's tools.

## The cause

The fix in `id-ran-again-once-the-history-was-full.md` took every start on a silent node whose record was gone for one that may be running, even if a later start had replaced it.

## The fix

Such a start counts only if no record of that id began later.

## The cost

None is known. Once the later record has been dropped too, the id still gives 75 while the first node is silent.

## The test

`tests/fixed_issues/failed_id_is_refused_for_an_earlier_life_on_a_vanished_machine.py`.
