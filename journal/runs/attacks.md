# Log: attacks without the key

These attacks test [the security design](../security.md). They were written from the documents, and from packets and
files that were seen on a running cluster, before the Rust code was read. `make check-attacks` runs them, as root, in
about half a minute. **All 22 passed at b7625f9**, the commit of the last fix. Wrong keys, garbage, malformed HTTP and
markup in names were already in `tests/`, and are not repeated.

## What was tried

Each attack has a *control*, which shows that the attack could have worked. "Held" means that the attack failed from the
start.

| Attacker | Attack | Control | First result |
|---|---|---|---|
| Another user of the machine | Read objects, code, logs and the key from the node's folders, `/proc` and shared memory. Write there, and reach the socket. The node runs under umask 0. | The node's own user finds each of those. | **They were open with `--dir`.** |
| | Create the state folder or `--dir` first, or a link in its place. | The same path is used once the node's user owns it. | **The attacker's `--dir` was used.** |
| | Bind a node's TCP or UDP port. | A free port can be bound. | Held. |
| Someone on the network path | Replay, reflect, truncate and alter the heartbeats of a node that is cut off. | Fresh heartbeats, carried the same way, keep the node alive. | Held. |
| | Send the same, and a third node's answers, in a live node's name. | A real death is believed within that time. | Held. |
| | Reset a node's connections, and refuse new ones or redirect them to another node. | The node is seen to be given up on. | **The node was declared dead for good.** |
| | Record a job's traffic, search it, and replay its connections. | Words that are sent in the clear are found. | Held. |
| Anyone | Send six floods while nodes join and three 600 x 600 shuffles run: silent connections, half a TLS hello, whole hellos, datagrams, half a request, and requests whose answers go unread. | Over 4,000 arrive, at a node with 1,024 file descriptors. | **Two floods kept the driver out.** |
| A web page | Send a foreign `Host` and `Origin`, spliced tokens, five HTTP methods, and paths with `..`. | A true token shows the job's name. | Held. |

## What was found, and fixed

1. **A redirected connection killed a live node.** If any other member answered at a node's address, that counted as
   proof of the node's death, which spreads and is final. So one redirected connection, with no key, removed a node. Now
   the member that answers must itself advertise that address. Otherwise the connection counts as refused, which deletes
   nothing.
2. **A `--dir` that already existed kept its mode and owner.** In a folder of mode 755, anyone could read spilled
   objects and logs. A folder that another user had created was accepted, although workers import code from it. `--dir`
   is now checked as the state folder is, and is closed to other users. Both folders are refused if anyone can write to
   them. Before, `TREADLE_HOME=/tmp` as root would have closed `/tmp` to everybody.
3. **Silent callers used up the file descriptors.** The node allowed 2,048 unfinished handshakes, whatever the process's
   limit. It now allows at most a quarter of that limit. It also dropped the oldest caller, whoever that was, so a
   faster flood would have pushed out honest callers. It now drops the oldest caller from the busiest address, for HTTP
   too.
4. **Each wrong key wrote a line to the log,** so a stranger could rotate the rest of the log away. Now at most one line
   is written in ten seconds. We found this by reading the code, and then showed it: 501 calls wrote 501 lines.
5. **The wheel held 107 crates and none of their notices**, which MIT, BSD and ISC ask for. It now has
   `treadle/bin/THIRD-PARTY-NOTICES`. Every crate's licence is permissive. Of the three Python dependencies, `pathspec`
   and `tqdm` are under the MPL 2.0, and are installed beside Treadle, unchanged. A test checks both lists.

The first needs a network, so its regression test is the attack itself. Findings 2 to 4 also have tests in the ordinary
suite.

Two attacks were wrong as first written. The control for heartbeats expected relayed heartbeats to keep a node alive for
20 s, but heartbeats extended the usual 15 s by only 6 s. And a refused connection was expected to have no effect,
although the promises then said that it makes a node be given up on. That attack now demands that the node comes back.
[test-reviews.md](test-reviews.md#two-attacks-that-were-corrected) has the review of both changes.

Three controls later went out of date, because the system had become more patient. Nodes now relay round a lie about an
address, so that control demands a bypassed partition, and the attack that the node is never given up on. Heartbeats no
longer put off giving up, but only suspicion, from 2.6 s to 6.7 s. So that control demands the later suspicion, and the
attack the earlier one.

## What remained

- **Whoever could forge a refused connection had a node given up on at once,** without the usual 15 s, and although its
  heartbeats still arrived. Waiters that nothing else could help got an error, until the forgery ended. Since 81d4502,
  [a refusal counts only as silence](../silence-never-kills.md).
- Each flood was one Python process at one address. Three of the floods were repeated from the driver's own address, and
  did not keep the driver out, but nothing protects it against a faster flood from there. A flood from many addresses
  was not tried.
- Handshakes share threads with the node's event loop. What a flood costs a job in time was not measured.
- `/metrics` needs no token, so a web page that uses DNS rebinding can read those counts. A dashboard token stays in the
  browser's history, and crosses the network in the clear.
- The folders above `--dir`, and the mode of a key file that the user supplies, are not checked.
