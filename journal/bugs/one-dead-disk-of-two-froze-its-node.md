# One dead disk of two froze its node

## How it showed

After a disk with millions of small pieces died, the node's core loop was busy for many seconds at a time.

Found by a black-box test of the store.

## The cause

Four times a second, the store looked up every unreadable piece, and listed each for its owner as a range of its own.

## The fix

The inspector keeps each part's unreadable pieces as ranges, and works them out again only when that part has changed or been read.

## The cost

None.

## The test

`one_dead_disk_of_two_freezes_its_node`, among the fixed issues.
