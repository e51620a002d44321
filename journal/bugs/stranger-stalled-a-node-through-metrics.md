# A stranger stalled a busy node through `/metrics`

## How it showed

A caller with no token sent 2,400 requests for `/metrics` over 120 connections. A node that held 960,000 calls stopped answering
heartbeats, and was given up on.

Found by an independent tester of operations.

## The cause

Each request had the core loop count every task, and the loop took 64 such requests in one turn.

## The fix

The requests for `/metrics` and `/ready` that have arrived share one status. After each status there is a pause of four times as
long as it took, up to a second (`http/shared_status.rs`). No answer is older than its request.

## The cost

A request that closely follows another waits for that pause.

## The test

`test_requests_that_need_no_token_share_the_work_of_counting_a_busy_nodes_tasks`, in `tests/operations/test_http.py`.
