# A registry of many classes could not be sent

## How it showed

A list or dict of 60 frozen dataclasses raised `SerializationError` for its depth, if each class had a method that used a constant of that class, and another
that used the registry. It came with the fix in early-members-failed-tasks-that-used-to-run.md.

Found by a differential test of that fix, on generated scripts, against the pickler without early members.

## The cause

A container was filled early if any early member used it. That pickles its later classes inside the present one, and each of those did the same.

## The fix

A container is filled early only if a hook may read it: if it is behind a special member, inherited or not, or behind a member that their code names.
Code that names `getattr` or the like may use any member.

**Still open**: the classes still nest, and fail loudly, if the special members of each do lead to the registry. Leaving those hooks out would give sets that find nothing.

## The cost

The members of the bases are walked too. Each class still walks all that its methods lead to, so the time for such a registry grows with the square of its size:
1 to 2 s for 60 classes, against 0.1 s without early members.

## The test

The registries in `tests/serialization/test_early_members.py`. What is open is expected to fail there.
