# A second brief shortage of disk counted as a lasting one

## How it showed

A put lacked room for 3 s, and another 30 s later. The second cost a result its further copy at once, and one restart then lost it.

Found by a black-box test of the store.

## The cause

Any shortage was taken to go on until a minute had passed without one.

## The fix

A shortage for which nothing was given up is over after 15 s. **Still open:** one that follows sooner, or within a minute of a lasting one, gets no wait of its own.

## The cost

New objects can wait for 10 s more often.

## The test

`second_brief_shortage_of_disk_gives_up_a_further_copy_at_once`, among the fixed issues.
