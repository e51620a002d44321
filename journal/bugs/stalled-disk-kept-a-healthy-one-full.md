# A stalled disk kept a healthy one full

## How it showed

While one of two disks was stalled, freed objects stayed on the other.

Found by a black-box test of the store.

## The cause

All disks shared sixteen permits to delete, and the deletes that hung held them all.

## The fix

Each disk has its own permits.

## The cost

None.

## The test

`tests/faults/test_disk_troubles.py`.
