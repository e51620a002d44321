# A driver's link that slowed down failed every wait

## How it showed

A remote driver's link fell to 4 Mbit/s just as it began a `get` of 9 MB. No answer arrived for 14 s. All its waits for pending objects then had errors
that were not final, for 2 s.

Found by the audit, [once](../runs/check-of-the-core.md).

## The cause

TCP's window had grown while the link was fast, so the node's kernel sent its whole buffer of 8 MiB at once, and the slow link dropped nearly all of it. In a
directed case, `ss` showed 875 of 880 segments lost. Health reports overtake only the bytes that the kernel has not yet been given. So they waited until
that window had been sent again, which takes 17 s at 4 Mbit/s, and [the link lagged](a-trickle-of-bytes-kept-waiters-waiting.md).

It is rare because it needs a large window. The directed case gave errors only with CUBIC, after large reads at full speed.

## The fix

A node's send buffer for a remote driver holds 1 MiB, which a link of 1 Mbit/s carries in 8.4 s. The rule for a lag is unchanged, since the news
of a loss really would have come late.

The size is set only where the kernel grants it, which needs `net.core.wmem_max` and `rmem_max` of 512 KiB or more. With the 208 KiB that older kernels
have by default, the buffer would be too small for any long path. The kernel then tunes it up to 4 MiB, so a link that falls to about 2 Mbit/s can still lag.

## The cost

A remote driver reads at most 1 MiB in each round trip, which by calculation is 50 MB/s at 20 ms and 10 MB/s at 100 ms. Between network namespaces of one
busy machine, reads of 60 MB had medians of 501 and 574 MB/s, against 550 MB/s before.

## The test

`test_a_link_that_was_fast_until_a_moment_ago_fails_no_waiter` in `tests/faults/test_slow_driver_link.py`.
