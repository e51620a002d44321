# `progress` counted refs that were only held up as done

## How it showed

While an actor's node was paused, `progress` drew 100% with "1 failed" and returned. The call had not failed, and
finished after the pause. A script that ended after `progress` would have ended that work.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The completion queue also reports a ref whose error is not final, and `progress` took every report for an outcome.

## The fix

`progress` raises an error that is not final, as `wait` does, and watches a ref again if it is pending once more.

## The cost

`progress` can now raise `ObjectLostError`.

## The test

`test_progress_does_not_count_a_ref_that_a_pause_holds_up_as_done`, in `tests/faults/test_progress_faults.py`.
