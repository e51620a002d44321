# A bag's groups split although all workers had one hash seed

## How it showed

A `groupby` whose keys were frozen sets of tuples with `None` gave more groups than there were keys.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Dask finds a key's partition from its pickle, which lists a set's members in the order of their hashes. In Python 3.11
the hash of `None` is its address, which differs between nodes.

## The fix

A frozen set's token is made from the sorted tokens of its members.

## The cost

None.

## The test

`tests/libraries/test_dask.py`: `test_a_bags_groups_stay_whole_where_a_keys_order_depends_on_addresses`.
