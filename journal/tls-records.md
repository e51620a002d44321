# After the handshake, a node encrypts its own TLS records

## The problem

In a spilling shuffle on four one-core nodes, the bulk threads spent 0.97 s in `memcpy` and 1.08 s in AES, of 7.5 s. rustls copies a payload
into a record before it encrypts it. On the way in it copies it to its deframer, to a queue, and then we copied it to its buffer.

## The options

| Option | Outcome |
|---|---|
| The kernel's TLS | The kernels that we measure on lack it. |
| rustls's unbuffered API, whose `KernelConnection` hands out later keys | It cannot export the channel binding that [our proofs](security.md) need. |
| A format of our own, with longer records | Not built. It would no longer be TLS, and nothing else could check it. |
| **TLS 1.3's own records, with the traffic secrets that rustls logs** | Chosen. |

## The choice

`link/records.rs` has the cipher read a payload where it lies, and decrypt into the buffer where it will stay. It changes keys after 2^23 records.
A remote driver's end is still rustls, and the unit tests exchange records and key updates with rustls in both directions. During the handshake
the socket is read one record at a time, so that rustls holds nothing of what follows. An idle link has no buffer at all.

| Two nodes over veth, three runs in turn on a quiet machine | b26e5de2 | Now |
|---|---|---|
| One core each: the bulk threads' CPU seconds for 1.3 GB | 3.96, 3.63, 3.85 | 3.50, 2.25, 3.66 |
| One core each: a call with an answer of 100 bytes, ms | 0.70, 0.70, 0.69 | 0.72, 0.65, 0.71 |
| Of 500 KB | 2.39, 2.28, 2.32 | 2.34, 2.26, 2.22 |
| 16 cores each, with [strands](strands.md): the bulk threads' CPU seconds for 11.8 GB | 35 to 44 | 28 to 29 |

## Wrong guesses

AES gained less than the copies had cost, since it now takes the cache misses that `memcpy` took: encrypting is half again as dear as decrypting.
Most of a bulk thread's time is the kernel's, which zeroes each page of a socket's buffer before it copies to it.

## Measuring it again

```sh
taskset -c 0,1 python bench/links/machines.py --store 4GiB 'transfers.py pieces 200 200 32768' 'transfers.py trips 3000 100'
```
