# Two versions meet, and the size of the wheel

## A real older build

`make check-versions` built commit 73a7cff, whose protocol has version 9, and ran it against commit 3f040ec. A driver, a
joining node and `treadle status` of each build called a node of the other, both from the node's own machine and as if
from another. All twelve calls were refused at once, and the node still served a driver of its own build afterwards.

| Caller | What it printed, after the address |
|---|---|
| The newer build | `the other side is Treadle 0.1.0 (protocol 9), but this side is Treadle 0.1.0 (protocol 10). Install the same version everywhere` |
| The older build | `the other side speaks protocol 100010, not 9. Install the same Treadle everywhere` |

The greeting has room for one number, and its layout can never change. So the release and the protocol are now packed
into that number's decimal digits, and an older build shows 0.1.0 with protocol 10 as 100010.

## The wheel

These figures are for the `quick` profile at commit 3f040ec, on a busy machine of 32 cores.

| | Before | After |
|---|---|---|
| The extension and the daemon | 113 MB | 18 MB |
| The whole installed package | | 19 MB, or 7.3 MB as a wheel |
| CPU time of `make check-wheel` after `make build` | 164 s with maturin | 17 s with Hatchling |

maturin builds the extension with a run of Cargo of its own. Cargo then gives the shared crates other features than it
does when the daemon is built too, and compiles the core a second time. With Hatchling, one run of Cargo builds both, as
`make build` does. CI therefore packs, installs and runs what it has already compiled, in about 15 s.
