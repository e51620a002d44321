# A remote driver that had finished died of SIGABRT

## How it showed

It happened once in about 2,000 drivers during rolling restarts, and every time with a library whose destructor is slow.

Found by an independent tester of the operator's tools.

## The cause

A background thread went on dialling during the exit. The TLS library aborts if a thread draws its first random bytes after
that library's destructor has run.

## The fix

Each link's thread draws random bytes before it does anything else, and none does so once the driver's last exit handler has run.

## The cost

None.

## The test

`tests/faults/test_driver_exit.py`.
