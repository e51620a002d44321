# One wrong listener in the join list kept a node out

## How it showed

A program with no key answered at the first address, and the node never tried the healthy second one.

Found by the independent review of a92818d.

## The cause

Any mismatch ended the whole attempt to join.

## The fix

A mismatch rules out only its address, and is reported if no other address answers.

## The cost

With a wrong key, joining fails only after every address has been tried.

## The test

`test_a_stranger_at_one_address_in_the_list_does_not_keep_a_node_out` in `tests/faults/test_joining.py`.
