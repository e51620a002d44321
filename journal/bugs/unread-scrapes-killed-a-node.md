# Unread scrapes killed a node

## How it showed

A hundred requests for `/metrics` that nobody read got a node of 512 MiB killed.

Found by a black-box test of the HTTP port.

## The cause

Each response held a whole page of 13 MB.

## The fix

The page is written as the client reads it, eight series at a time, and the socket's buffer is limited to 64 KiB.
Sharing one page would need old readers cut off, so a flood could have spoiled other addresses' scrapes.

## The cost

A page is no longer a snapshot of one instant, though each series is. A far client reads more slowly.

## The test

`tests/fixed_issues/unread_scrapes_without_the_key_kill_a_node.py`.
