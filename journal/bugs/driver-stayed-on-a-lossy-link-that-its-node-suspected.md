# A driver stayed on a lossy link although its node suspected it

## How it showed

Just after a partition had healed, a remote driver's node began to drop large packets. The driver stayed there, and 5 s later a reader of its objects got an error that was not final, although other nodes were within its reach.

Found by the simulator, in seed 3000000384.

## The cause

A driver left a lossy link only when a health report was 4 s late. Those reports are small and overtake other messages, so they kept coming.

## The fix

It also makes its one try at another node when a report lists the driver itself as suspect.

## The cost

That one move may come about 2 s sooner.

## The test

`the_first_seeds_with_packet_loss_remote_drivers_and_restarts_keep_every_promise`.
