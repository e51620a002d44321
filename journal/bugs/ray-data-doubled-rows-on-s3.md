# Ray Data doubled rows on S3

## How it showed

A write was partitioned by a column of the current time, and one task died after it had written. 1,000 rows became 1,250, as they do on Ray.

Found by [a tester of Ray Data](../runs/ray-data.md), on a mock of S3.

## The cause

Data fuses a write with the maps before it. The retry computed the column again, and wrote its files under other names beside the first attempt's.

## The fix

A partitioned write that is not staged is not fused. Its input is then saved blocks, so every attempt writes the same rows under the same names.

| Option | Why not |
|---|---|
| Stage the files under a hidden prefix | S3 has no rename, so every byte would be copied. |
| Call `materialize()` first | The whole dataset would have to fit in the stores. |

## The cost

Such a write's blocks pass through the store once. That was not measured. A map that is not deterministic, and that dies after giving one of several blocks, now fails its dataset with `GeneratorDivergedError`.

## The test

`test_an_unstaged_write_that_is_retried_has_each_row_once_however_it_is_partitioned` in `check/ray_libraries/test_data.py`. Its sink is unstaged as one on S3 is. The mock was not run again.
