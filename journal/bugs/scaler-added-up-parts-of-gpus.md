# The scaler added up the free parts of different GPUs

## How it showed

An actor that needed 0.6 of a GPU waited for ever beside two GPUs that had 0.4 free each, and no machine was started.

Found by a black-box test of the operator's tools.

## The cause

The scaler knew only each node's sum.

## The fix

A node reports its partly used GPUs, and the scaler fits work to single GPUs, on new nodes too.

## The cost

None.

## The test

`tests/fixed_issues/scaler_adds_up_parts_of_gpus_and_never_grows.py`.
