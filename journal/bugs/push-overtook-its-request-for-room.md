# A push overtook its request for room

## How it showed

A loop that held about 3 MiB on two disks of 32 MiB now and then had a put refused, just as its lineage had filled the disks.

Found by an independent tester of the fixes.

## The cause

A node sent `MakeRoom`, and pushed the replica again at once. The push took the bulk connection, could arrive first, and was then
refused for good.

## The fix

The push repeats the request.

## The cost

`Push` has one more field.

## The test

`a_push_that_follows_a_request_for_room_repeats_it`, in `node/replicator/tests.rs`.
