# A gauge reset a counter of a like name

## How it showed

With the counter `requests_total` and the gauge `requests`, the counter said 4 for 7, and the gauge was not served.

Found by a black-box test of metrics.

## The cause

A series had no kind, so each change of kind started it anew. The page left out a second kind of one name, which OpenMetrics forbids.

## The fix

The kind is part of a series. A counter whose name is taken is served as an untyped family with its usual samples, and such a histogram with a suffix.

## The cost

None.

## The test

`test_metrics_of_different_kinds_may_share_a_name`, in `tests/observability/test_metrics.py`.
