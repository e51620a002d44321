# The unfinished versions of one name went one at a time

## How it showed

Seventeen jobs were killed while three threads of each were publishing one name. A minute after `unpublish`, the nodes still stored 38 parts.

Found by a tester, who killed publishers at random moments.

## The cause

A node's review wrote the name's entry once for each unfinished version, and each write was in place of the same entry. So only the first counted,
and each node freed one version in 10 to 20 s.

## The fix

A review makes one write for each name. The same script then left nothing after 2 s.

## The cost

None is known.

## The test

The simulator's `many_unfinished_versions_of_one_name_go_together`.
