# One replayed heartbeat cut off a healthy node

## How it showed

An eavesdropper recorded a heartbeat that said that transfers had stalled, and sent it again five times a second. Its
sender was given up on, and calls to its actor failed.

Found by the independent review of a92818d.

## The cause

A heartbeat's stall notice was passed on before, and regardless of, the check that the heartbeat was fresh.

## The fix

A notice counts only in the first answer to a recent ping, or in a ping that is later than all earlier ones from its
sender.

## The cost

A node remembers one stamp for each node that has pinged it, up to 65,536.

## The test

`a_replayed_ping_or_answer_delivers_no_stall_notice` in `crates/treadle-net/tests/heartbeats.rs`.
