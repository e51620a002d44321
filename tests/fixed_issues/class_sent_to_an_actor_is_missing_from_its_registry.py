"""A self-registering class that is sent to a running actor is no longer in the actor's registry, so it takes the
fallback.

Promise: V1 (break no program that works today).

Cause: `class_hooks.undone` assumes that the hook's registry travelled with the new class, and already shows it. But
the base was already here, so its hook works on the actor's own registry, and that entry is rolled back.

With `--control`, the class is defined before the actor is made.
"""

import sys

import treadle

CONTROL = "--control" in sys.argv
FORMATS = {}


class Format:
    def __init_subclass__(cls):
        FORMATS[cls.__name__] = cls

    def parse(self, text):
        return text


@treadle.remote
class Parser:
    def install(self, kind):
        assert issubclass(kind, Format)

    def parse(self, name, text):
        return FORMATS.get(name, Format)().parse(text)


with treadle.init(num_cpus=1, object_store_memory=64 << 20):
    if not CONTROL:
        parser = Parser.remote()

    class Number(Format):
        def parse(self, text):
            return int(text)

    if CONTROL:
        parser = Parser.remote()
    treadle.get(parser.install.remote(Number))
    found, wanted = [treadle.get(parser.parse.remote("Number", "7"))], [7]
if found != wanted:
    print(f"BUG: got {found}, where the right answer is {wanted}")
    sys.exit(1)
print(f"ok: got {found}")
