# Daft's Flight shuffle gave its rows to other jobs and to strangers

## How it showed

Two jobs swapped rows. A client with no key read 1,000 rows from a worker's port, and another user read the shuffle's files.

Found by a black-box test of the libraries.

## The cause

Every worker started an open Flight server. The files were named by counters that begin anew in each job.

## The fix

No worker starts the server, and `flight_shuffle` runs as the default shuffle. The server is in Daft's native code, and has no authentication.

## The cost

Such a shuffle makes an object for each piece.

## The test

`test_the_flight_shuffle_opens_no_port_and_writes_no_shared_file` in `check/libraries/test_daft_surroundings.py`.
