# One shared key, and TLS that cannot be turned off

## The problem

A task is arbitrary code, so anyone who can connect to a cluster can run code on it. Ray long relied on a trusted
network, and CVE-2023-48022 is unauthenticated code execution through its jobs API. Treadle must be safe on a network
that others can reach. It has no head node that could issue credentials, and setting it up must stay one command.

## The options

This entry was written afterwards. Only the last option was built (b981f54), and the others have no measurements.

| Option | Why not |
|---|---|
| A shared token, with encryption optional, as in recent versions of Ray | Anyone on the path can read the data and copy the token. |
| Mutual TLS with certificates | Someone has to issue and distribute the certificates. Deriving them from the key with `rcgen` has not been studied. |
| The Noise protocol with a pre-shared key | It has not been studied. |
| **TLS 1.3 with no certificates, and then a proof of the key that is bound to the session** | Chosen. The proof is our own code, which is the main risk. |

## The choice

- **Connections.** The answering side signs the TLS handshake with a key that it made up when it started, which proves
  nothing. Each side then sends an HMAC-SHA256 of the session's channel binding (RFC 9266) under the cluster key. That
  proof cannot be replayed or relayed, because no other session has the same binding.
- **Records.** After the proofs, a node [encrypts and decrypts the session's records itself](tls-records.md).
- **Nothing is parsed for a stranger.** The greeting that carries the proof has a fixed size. A caller that is refused
  learns only the protocol's version.
- **Heartbeats** are UDP datagrams with an HMAC. Each ping has a unique stamp that its answer repeats, so an answer
  cannot be used twice.
- **Tokens** for the dashboard and for Prometheus are an expiry time and an HMAC of it and the token's scope. Any node
  can check a token, and no node stores any.
- Every HMAC includes its purpose, so a proof that was made for one purpose is useless for another.
- A local cluster makes its own key, in a file that only its user can read, and listens on loopback.

Holders of the key trust each other completely, a key cannot be revoked, and the HTTP port is not encrypted.
[The guide to clusters](../docs/cluster.md#what-holders-of-the-key-can-do) tells operators so.

With both ends on one thread, a TLS handshake and the proofs take 0.24 to 0.30 ms. Encrypting and decrypting take 0.18 s
of a node's CPU time in a main job on ten nodes, and the copies around them take 0.23 s
([fresh-pages.md](fresh-pages.md)).

## Wrong guesses

- A process's first handshake took 47 ms, because the AWS-LC library gathered CPU jitter for its random seed. With that
  turned off in `.cargo/config.toml` (d562397), it takes 11 to 21 ms.
- Authentication alone did not stop someone without the key from doing harm. [Black-box attacks](runs/attacks.md) showed
  that redirecting one connection could have a live node declared dead, and that silent callers could use up a node's
  file descriptors. Both were fixed in b7625f9.

## Measuring it again

```sh
make check-attacks                                      # as root
cargo run --release -p treadle-net --example measure
```
