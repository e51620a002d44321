# A spill file was reported missing with no disk fault

## How it showed

A shuffle of puts with a power cut logged "a spill file is missing or too short" 177 times.

Found by the independent review of a92818d.

## The cause

A load names its file when it is queued, and may then wait for credit. If its part was freed or compacted meanwhile, the file
was deleted under it. No replica was condemned, because the store checks that the file is still the part's. This was found by
reading, and the run itself was not repeated.

## The fix

The store deletes a file only when no load that is waiting or running names it. That let a reader whose machine had
vanished keep a freed file for good, as a storm of the simulator showed, so such a reader's waiting loads of freed files fail.

## The cost

A freed file stays on disk until the loads that were asked of it have ended.

## The test

`a_file_is_not_deleted_until_the_loads_that_were_asked_of_it_have_ended` and
`a_load_that_waits_for_a_silent_reader_does_not_keep_a_freed_file` in the store's unit tests.
