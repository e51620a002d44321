# A late borrow gives a freed put a second outcome

## How it showed

A search with a pause of all nodes and then packet loss broke an invariant: "a put has an outcome while it is being stored".

Found by the simulator.

## The cause

A worker freed a large put that was still being stored. The driver then borrowed it, because the worker's lineage had named it, and
the worker listed it again as freed. When the store answered, the worker would have recorded the replicas as its outcome, although the refs
inside the value had been released. No program had a ref to it.

## The fix

What the store answers is accepted only for a record that is still pending. The invariant allows a freed record while the answer is awaited.

## The cost

None.

## The test

`a_put_that_was_freed_while_it_was_being_stored_stays_freed_although_a_late_borrow_names_it`, in `owner/objects/tests.rs`.
