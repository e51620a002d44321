# Drains dropped the ledger of a run that had no driver

## How it showed

A named run died with 40 finished tasks. Two nodes joined, and the old ones were drained. Each drain succeeded and moved the results, but the next
life had "0 finished tasks on record". A rolling restart does the same, and so can a scaler, a minute after the driver's machine is lost.

Found by a tester.

## The cause

Only a living driver replaced the keepers of its ledger.

Reading that code showed a second fault. A keeper that had been silent, and was chosen again, appended every page a second time, although pages refer
to earlier stripings by position.

## The fix

A draining node copies its ledgers to six healthy nodes that are staying, and waits for their answers. Each page is sent with its index, and is kept once.

## The cost

Up to six more copies of a ledger. A node that has none does nothing more.

## The test

`a_run_with_no_driver_loses_nothing_when_every_node_that_it_ran_on_is_drained`, among the staged faults, and `a_keeper_that_is_chosen_again_keeps_each_page_once`.
