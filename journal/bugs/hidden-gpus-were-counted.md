# Hidden GPUs were counted

## How it showed

With `CUDA_VISIBLE_DEVICES=-1` a node offered one GPU.

Found by an independent review of 0.1.0.

## The cause

The list's entries were counted, and not read.

## The fix

The list ends at the first entry that is neither an installed card's index nor a UUID, as it does for CUDA. MIG devices may outnumber
the cards. No machine with a GPU was at hand, and a UUID is not checked against the cards.

## The cost

None.

## The test

`only_the_devices_that_cuda_would_see_are_counted` in `treadle-node`.
