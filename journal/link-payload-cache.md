# A function or an input list crosses each link once

## The problem

For one job on 2,000 local nodes, the driver's node sent 268 MB. That is nearly 3 s of a real machine's network, and it
grows with the number of nodes. No count of messages or connections had shown it. Each node was sent its own copy of the
map function and of the reducers' shared input list, and all those copies went through the same few [relays](relays.md).

## The options

Only the last option was built (6fc904c).

| Option | Bytes from the driver's node |
|---|---|
| No change | 268 MB |
| Encode the input list more tightly | Not built. It might halve one half of the bytes. |
| Pass the payloads down a tree of nodes | Not built. A tree needs its own recovery, and must keep order with the tasks. |
| **Both ends of a link cache the last four functions and input lists that crossed it** | **21 to 23 MB** |

## The choice

A link is ordered, and both caches start empty when it breaks, so this needs no protocol. A link's cache can hold 1 MiB
after the job has ended. For 30 s after a machine has joined, the driver's node still talks to that machine's first node
directly, and a job in that time sent 60 to 85 MB.

## Wrong guesses

We guessed that the bytes were the reducers' input list. That was half of them. The other half was the map function,
whose constants make it about 70 KB.

## Measuring it again

The original run used a library that slowed the nodes' clocks, which is not in the repository. This command shows the
traffic of the driver's node at a smaller size:

```sh
python bench/node_cost.py --nodes 400 --store 300MiB --pause 30
```
