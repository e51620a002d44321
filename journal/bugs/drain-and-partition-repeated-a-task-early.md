# A drain and a partition repeated a task early

## How it showed

A task with `copies=1` was run again 2.4 s into a partition, and not 15 s.

Found by the simulator, seed 2047001207.

## The cause

A drain had moved the only copy to a node that the owner had just lost touch with, so the report did not arrive. The owner saw its one known holder leave, and its search does not wait for suspects.

## The fix

If a listed holder has drained, a search that a suspect has not answered does not count. It is repeated when no such suspect is left, and the waiters' deadline of 20 s still holds.

Waiting for suspects after every death would be simpler. But when many machines fail, some node is always suspect, and every rerun would wait.

## The cost

A result that was truly lost with a drained node is made again up to 15 s later, if another node is suspect just then.

## The test

`a_result_that_a_drain_may_have_moved_to_a_suspect_is_not_made_again_until_that_is_given_up_on` in `owner/recovery/tests.rs`.
