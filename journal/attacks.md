# Attacks without the key

The attacks were written from the documents and from packets and files seen on a running cluster, before reading the
Rust. `make check-attacks` runs them, as root, in about half a minute. **All 22 passed on `b7625f9`**, the commit of the
last fix. Wrong keys, garbage, malformed HTTP and markup in names were already in `tests/`, and are not repeated.

## What was tried

| As | Attack | Control | At first |
|---|---|---|---|
| Another user | Read objects, code, logs and the key from the folders, `/proc` and shared memory; write there; reach the socket. Under umask 0 | The node's own user finds each | **Open with `--dir`** |
| | Make the state folder or `--dir` first, or a link in its place | The same path, once it is ours, is used | **`--dir` was used** |
| | Bind a node's TCP or UDP port | A free port can be bound | Held |
| On the path | Replay, reflect, truncate and alter the heartbeats of a node that is cut off | Its fresh ones, carried the same way, keep it alive | Held |
| | Send the same, and a third node's answers, in a live node's name | A real death is believed in that time | Held |
| | Reset a node's links, and refuse new ones or lead them to another node | The lie is seen to have it given up on | **Declared dead for good** |
| | Record a job, search it, and replay its connections | Words sent in the clear are found | Held |
| Anyone | Six floods (silent, half a TLS hello, whole ones, datagrams, half a request, unread answers) while nodes join and three 600 x 600 shuffles run | Over 4,000 arrive, at a node with 1,024 descriptors | **Two kept the driver out** |
| A web page | A foreign `Host` and `Origin`, spliced tokens, five methods, paths that climb | A true token shows the job's name | Held |

## What was found, and fixed

1. **A misdelivered call killed a live node.** Any other member answering at a node's address was proof of its death,
   which spreads and is final. So one redirected connection, with no key, removed a node. Now the member that answers
   must itself advertise that address; otherwise the call counts as refused, which deletes nothing.
2. **A `--dir` that already existed kept its mode and owner.** In one of mode 755, anyone could read spilled objects and
   logs. One made first by another user was accepted, though workers import code from it. It now passes the state
   folder's check and is closed to others. Both are refused if anyone can write to them: before, root's
   `TREADLE_HOME=/tmp` would have closed `/tmp` to everybody.
3. **Silent callers used up the descriptors.** The line of handshakes held 2,048, whatever the process's limit. It now
   takes at most a quarter of that. It also dropped its oldest caller, whoever that was, so a faster flood would have
   pushed out honest ones; it now drops the oldest from the busiest address (`daemon/line.rs`), for HTTP too.
4. **Each wrong key wrote a line to the log**, so a stranger could rotate the rest away. Now one in ten seconds does.
   This was found by reading, and then shown: 501 calls, 501 lines.
5. **The wheel held 107 crates and none of their notices**, which MIT, BSD and ISC ask for. It now has
   `treadle/bin/THIRD-PARTY-NOTICES`. Every crate's licence is permissive. Of the three Python dependencies, `pathspec`
   and `tqdm` are under the MPL 2.0, and are installed beside Treadle, unchanged. `tests/test_licences.py` checks both lists.

The first needs a network, so its regression test is the attack. Those of 2 to 4 are also in `tests/test_strangers.py`.

Two attacks were wrong as first written. The heartbeats' control expected relayed heartbeats to keep a node alive for
20 s, but they vouch for a silent link for only 6 s more than the usual 15. And a refusal was expected to do nothing,
though [the promises](../docs/promises.md) say that it gives up on a node; that attack now demands that the node comes back.

## What remains

- **Whoever can forge a refusal has a node given up on at once**, without the 15 s that a cut would take, and though
  its heartbeats still arrive. Waiters that nothing else can help get an error. It ends with the lie.
- Each flood was one Python process at one address. Three of them, repeated from the driver's own address, did not keep
  it out either, but nothing protects it there against a faster one. Nor was a flood from many addresses tried.
- Handshakes share threads with the core loop. What a flood costs a job in time was not measured.
- `/metrics` needs no token, so a page that rebinds its name can read those counts. A dashboard token stays in the
  browser's history, and crosses the network in the clear.
- The folders above `--dir`, and the mode of a key file that the user supplies, are not checked.
