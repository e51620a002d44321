# Build one wheel against conda-forge's old glibc

## The problem

Every install compiled Treadle, for eight silent minutes on eight cores. A wheel from `pip wheel` could be copied, but it needs
a glibc about as new as its builder's, and its name does not say so. On an older machine it installs, and then fails to load.

## The options

| | Result |
|---|---|
| A manylinux container | Not tried. It needs a container engine, which many shared machines lack. |
| Zig as compiler and linker, by `cargo-zigbuild` | It needs only pip, and was our first choice. But it links an unwinder of its own into each library. See below. It has no commit. |
| **conda-forge's GCC, with its glibc 2.28** | Kept. It needs micromamba, and unwinds with the system's `libgcc_s`, as a plain build does. |

Before 3.14, Python ends a daemon thread at exit by `pthread_exit`, which unwinds through the extension with the system's unwinder.
A library of three lines showed the danger: a Rust function that holds a value with a destructor, and calls `pthread_exit`.
The plain build ran the destructor. **Zig's build died of a segmentation fault.** auditwheel does not look for that.

NumPy's and pyarrow's wheels need glibc 2.28 too, so an older one would serve few more users.

## The choice

`packaging/build-wheel` gives pip that compiler, and auditwheel refuses a wheel that needs more than `manylinux_2_28` allows.
conda-forge's GCC writes its own folder into each program's search path, so the script removes the file with that setting.

Installing from source is as before, and needs only Rust and a C compiler. Its profile no longer makes the debug information that was
then stripped. CI checks that path, and not `make wheel`, since it has time for one such build.

The wheel ran the quick start under Python 3.11 and 3.15 in a root folder with glibc 2.28, and a worker there loaded the
[allocator](workers-allocator.md). Only x86-64 was built.

## The size

The wheel is 14.3 MB, and 32.8 MB when installed. It has no debug information and no symbols.

| Part | MB |
|---|---|
| The daemon; its machine code | 18.1; 14.8 |
| The extension; its machine code | 12.0; 9.8 |
| Of each, functions of `treadle-core`; of AWS-LC | 2.3; at least 1.5 |
| Python, notices and the allocator | 2.7 |

Nothing outside sets the check's limit of 32 MiB. It was written to catch a wheel that was not stripped, when a stripped one had
19 MB and the other 113. It has since been the reason for fat LTO and for building some libraries small. It is unchanged.

## Measuring it again

```sh
make wheel
make check-wheel WHEEL=dist/treadle-0.3.0-cp311-abi3-manylinux_2_28_x86_64.whl
```
