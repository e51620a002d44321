# A result is not computed again if a class in it had been sent before

## How it showed

A task defined a class, passed an instance to a subtask, and returned another. When the only copy was destroyed, the result was
lost for good. So was an actor class that the task had instantiated, and an instance of a class that a subtask had defined.

Found by the developer who fixed [results with remote functions inside](result-with-a-remote-function-was-not-recomputed.md).

## The cause

A class that travels by value has an id, by which readers see that two copies are one class. It is given when the class first
travels. In a result it is made from that result's id, and anywhere else it is drawn at random. A rerun draws another, and its
subtasks have other ids too.

## The fix

**This is open.** Three ways were weighed, and none was built.

- A result could give the class a new id. A reader that also has an instance from a put or a subtask would then have two
  classes, and `isinstance` and `==` would give wrong answers.
- The id could be made from the task's id when the class is first sent. Two attempts of a task then send their subtasks classes
  with one id, which may differ, and a reader would give the instances of one the methods of the other. Adding a digest of the
  class may make that safe, but would not help a class that a subtask has defined.
- The digest of a result could leave the id out. Readers would then have different bytes.

A class in an importable module travels by name, and has no such id.

## The cost

None.

## The test

`tests/known_issues/loss/class_that_was_sent_is_not_recomputed.py` shows it.
