# Bytes that are still arriving count as a sign of life

## The problem

A driver on a slow link never finished, because it counted only complete frames as signs of life. At 8 Mbit/s a put of
4 MiB takes 4 s. So after 2 s the driver suspected its node, moved to another and began again. It had not finished a
minute later.

## The options

Only the second option was built (6b93a4a).

| Option | Result |
|---|---|
| The sender counts the bytes that it writes | Megabytes vanish into socket buffers, and the sender cannot see them drain. |
| **The receiver reports that it is in the middle of a frame** | Chosen. |

## The choice

Whichever end is in the middle of receiving a frame says so at every heartbeat interval. Meanwhile the node answers for
its driver, whose own answers are stuck behind the frame. The put and its read now take about 9 s together, and nobody
is suspected.

## Wrong guesses

We thought that only remote drivers needed this rule. A worker on a starved machine later
[needed it too](probe-throttling.md), while 80 MB crossed its socket as one frame.

## Measuring it again

```sh
pytest -k test_a_driver_on_a_slow_link_is_not_taken_for_silent    # as root
```
