# An object's checksum covers its id

## The problem

An object's [checksum](reader-checksums.md) covered only its own bytes, so an intact object in another object's place
was believed. We confirmed that by copying one spill file over another of the same size: at 2f282e7, `get` returned the
wrong object with no error. A bug that shifted a list of pieces by one would have gone unnoticed in the same way.

## The options

Only the last option was built (7874189). The costs below were worked out, and not measured.

| Option | Cost in the main job, which has 4 million pieces |
|---|---|
| Write the id into each header, and send each task the ids of its inputs. | 32 more bytes for each piece in every store, and again in every message to a worker. |
| Check ids only on the node, when it reads from disk. | Nothing, but memory, the wire and the node's own bookkeeping stay uncovered. |
| **XOR a hash of the id into the checksum, and send each task one hash of its whole list of inputs.** | One addition and one multiplication for each piece that is read. No piece grows. |

## The choice

A reader computes the checksum of the bytes that it has, and XORs that with the stored one. If the piece is intact, what
remains is the hash of its id. The reader folds those hashes in order, and compares the result with the one that it
expects. Damage, a wrong piece and a wrong order all change the result.

The fold is a polynomial, and an id's hash is its record's hash plus its index. So a node computes the expected value
for a reducer that takes the same index from 2,000 records in constant time, from two numbers that it keeps with the
reducers' shared input list.

The attempt's number is not part of the hash, because a rerun must produce the same checksums as the attempt that it
replaces. Replicas are still stored and requested by attempt.

## Wrong guesses

None was recorded, beyond the gap that is described above.

## Measuring it again

```sh
pytest -k test_a_spill_file_with_another_objects_bytes_is_not_believed
```
