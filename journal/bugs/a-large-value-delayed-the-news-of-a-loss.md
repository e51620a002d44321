# A large value delayed the news of a loss

## How it showed

While a remote driver read 50 MB over a link of 8 Mbit/s, another of its threads heard of an owner's death only after 52
s. On a link that lost 45% of its packets, that took up to 88 s.

Found by the independent review of a92818d.

## The cause

The driver has one connection, on which frames kept their order. The value was one frame, and the answer to the read
shared its channel with the node's other messages. The bytes that kept arriving showed that the link was alive, so no
deadline ran.

## The fix

The pieces that a driver reads take the bulk lane. On a remote driver's connection, in both directions, the two lanes
take turns in fragments of 32 KiB, and the failure detector's frames overtake both. The kernel and the bridge are
allowed to hold only about one fragment that has not been sent. With 45% and 53% of packets lost, nineteen runs gave the
error after 4 to 25 s.

## The cost

Fragments are a change to the protocol. They cost a remote driver's data one more copy and more system calls. A proxy
with large buffers, between the driver and its node, still delays the news by as long as those take to drain.

## The test

`tests/faults/test_slow_driver_link.py`, and the tests of lanes in `crates/treadle-net/src/framing/reader.rs`.
