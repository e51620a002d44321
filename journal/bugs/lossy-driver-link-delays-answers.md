# A driver's lossy link delays answers for over 30 s

## How it showed

About 2 storms in 1,000 have a waiter with neither its value nor an error after 30 s. In most of them a driver's link loses
30% of its packets. Real processes have shown the same.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only links between nodes are judged by their progress. A driver's link counts as healthy while health reports get through,
however long its messages wait.

## The fix

A read of at most 1 MiB and 64 objects that has met a fault, which is a miss, a move or a suspect link, fails 28 s after its
source was last good. A draining node whose links fail also sends its drivers away.

For everything else, a remote driver tells a lossy link from a slow one by its kernel's counters, which works behind a
forwarder too (`owner/session/packet_loss.rs`). A link is lossy if it loses one segment in six, has no queue, and is slow.

- Once the link has been lossy for 20 s, a get of any size fails when it is 28 s old. Its read goes on, and the same get takes
  the read over when it is tried again. A put of that age stays in the driver's memory, and counts as saved.
- While the link is lossy, the node times echoes that wait behind the driver's other messages. It gives up on the driver when
  an echo takes 15 s, which gives a transient error to those who wait for the driver, and to the driver's own waiters. Such
  a driver is not listed as silent, so its job never expires.
- A node pings a driver with the probe of their channel, and only packets make a driver send a keep-alive. So health reports
  alone no longer keep a driver healthy.

## The cost

The protocol has a flag in the watch request, and two messages. A large read over a lossy link gives a transient error every
28 s, where it used to succeed in the end. Loss beyond a forwarder, as seen from the driver, still looks like a slow link.

## The test

`tests/faults/test_lossy_driver_link.py`, the staged tests in `lossy_driver_links.rs`, and those in `overlapping_faults.rs`
about a link that delivers little or nothing but health reports.
