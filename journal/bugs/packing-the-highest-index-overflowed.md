# Packing a piece with the highest index overflowed

## How it showed

The fuzz test of segments panicked in a build with overflow checks, at `FUZZ_SEED=3`.

Found by CI.

## The cause

`Contents::packed` adds one to each index, to see whether the next piece continues its stretch. The fuzzer packs the index `u32::MAX`, to check that
decoding refuses it. No task has such an index, and no peer can send one.

## The fix

The addition is checked, so the highest index has no successor.

## The cost

None.

## The test

`segments`, in `crates/treadle-net/tests/fuzz/decoders.rs`.
