# The scaler spoiled the Pod's manifest

## How it showed

The documented command sent `defaultMode` as the string "0440", which Kubernetes's schema refuses.

Found by a black-box test of the scaler.

## The cause

The manifest was read as YAML 1.2, and kubectl reads YAML 1.1.

## The fix

It is read with a library that knows that version's octal numbers, booleans and merge keys.
Files of labels were moved to that library too, and moved back: it cannot keep the text of a value such as `null`.

## The cost

None.

## The test

`a_manifest_means_what_it_does_to_kubectl` in `cli/scale/back_ends.rs`, and `tests/fixed_issues/scaler_spoils_the_shipped_pod_manifest.py`.
