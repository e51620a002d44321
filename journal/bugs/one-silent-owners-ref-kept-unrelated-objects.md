# One ref of a silent owner kept unrelated objects until the disks filled

## How it showed

An actor was given a ref whose owner's node was paused. Nothing that it was given afterwards was freed, and the job got `OutOfDiskError`.

Found by a black-box test of the promises under faults.

## The cause

A process released nothing until all its earlier registrations were confirmed, and it waits an hour for a silent owner.

## The fix

While a registration waits for a silent owner, the process notes when each borrowed record, attempt and result arrives (`objects/state/arrivals.rs`). Its release waits only for the registrations that were sent after that, since an earlier one's refs cannot have come from it.

## The cost

Up to about 20 MB of notes in such a process. What arrived before the registration, or before the silence was noticed, still waits. So does the worker of a result with thousands of refs inside.

To free an earlier borrow, the process would have to know that the silent owner's ref did not come out of it. `Owner::acquire` is not told which object a ref was decoded from, and a wrong guess frees an object that is in use. That was not built.

## The test

`tests/fixed_issues/promise/one_ref_of_a_silent_worker_keeps_unrelated_objects_until_disks_fill.py`, and `a_release_overtakes_only_the_registrations_that_were_sent_before_its_arrival` in `owner/objects/tests.rs`.
