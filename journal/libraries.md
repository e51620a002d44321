# Replace hand-written code with a library where the library does the whole job

## The problem

A reading of the code listed about a dozen places where we had written something that a library also does. Hand-written code has
to be read and maintained, and one of those places had a visible bug: the command line's tables counted characters and not
display width, so a job's name in Japanese shifted every later column.

## The options

We tried most of the libraries in a small program, against the property that our code was written for. The last column
says where we only read a library's source or reasoned about it. The trial programs were not committed.

| Our code | Library | Verdict | Reason |
|---|---|---|---|
| Tables in `cli/text.rs` | `comfy-table` 8.0 | **Taken** | It aligns by display width, and adds three small crates. A test has wide characters. |
| `mmap` and `munmap` in `memory/mapping.rs` | `memmap2` 0.9 | **Taken** | It removes three of the file's four `unsafe` blocks. `madvise` stays ours, because the pool advises ranges without their mapping at hand. |
| Two parsers of `/proc/PID/stat`, and one of `environ` | `procfs` 0.18 | **Taken** | Named fields replace counted ones. It parsed a process name with a parenthesis and invalid UTF-8, which is the case that we had handled by hand. |
| `logs/rotating.rs` | `file-rotate` 0.8 | Refused | When the older log file has been deleted, its next rotation panics on an assertion, and a panic aborts the daemon. Deleting old logs is what an operator does about a full disk. It also adds eight crates. |
| `memory_limits.rs` | `sysinfo` 0.40 | Refused | It follows nested control groups, but its source computes free memory as the limit less the usage, which counts cached files as used. A node that had spilled would seem short of memory for good. We did not run it. |
| Durations in `cli/text.rs` | `humantime` 2.4 | Refused | It prints `1day 2h 3m 4s` where a column needs `26h03m`. Rounding for it would be as long as our five lines. |
| `ref_counts.rs` | `rangemap` 1.10 | Refused | Dropping a million refs in random order took 0.62 to 0.68 s, against 0.44 to 0.56 s (three alternating runs on a busy machine). It has no inline form for the usual case of one run, so that half of our code would stay. |
| `memory/ranges.rs` | `rangemap` | Refused | The free list needs best fit by length, and merges neighbours whose ages differ. `rangemap` does neither. We did not run it. |
| `transport/tombstones.rs` | `roaring` 0.12 | Refused | Each block of 64 tombstones has the time of its last death, by which it expires, and a bitmap has no place for that. We did not run it. |
| Pauses between dials | `backon` 1.7 | Refused | The pauses are five constants and now have jitter. The loop around them reports each failure to the core, which a retry combinator would not shorten. We did not run it. |
| The extension's `FairMutex` | `parking_lot` 0.12 | Refused | It keeps its waiters in a table for the whole process, which a `fork` can copy while it is locked. With three threads contending during the forks, 3 of 232 children hung, against 0 of 300 with our 15 lines. |
| Pickling of exceptions | `tblib` 3.2 | Refused | It lost an exception's `__slots__`, and failed on a good exception whose `__context__` could not be pickled, so our fallback would have to stay. It also changes `copyreg` for the whole process. |
| TLS with a proof of the key (`tls.rs`, `handshake.rs`) | `rcgen` with mutual TLS, or `snow` | Not built | See below. |

### The handshake

All encryption is rustls's. What we wrote is one HMAC in each direction over the channel binding of RFC 9266, which is
how SCRAM with channel binding authenticates a TLS session. Both alternatives were only considered on paper.

- Mutual TLS would derive a certificate authority from the cluster key. It would remove our proof over TCP, but Unix
  sockets would still need it, and so would the fixed greeting that tells a user "wrong key" or "wrong version".
- Noise with a pre-shared key (`snow`) is the closest fit in principle. But we would write the record layer ourselves, on
  the path that every stripe takes.

The handshake has had no review by a cryptographer. `make check-attacks` and `make fuzz` attack it.

## The choice

We took the three libraries that do the whole job, and kept our code where a library would leave the hard case to us.

## Wrong guesses

We expected `file-rotate` and `humantime` to be plain gains, and `procfs` to be only a partial one.

## Measuring it again

```sh
cargo test -p treadle-node --bin treadle columns_line_up
cargo test --profile checked -p treadle-core a_million_refs
```
