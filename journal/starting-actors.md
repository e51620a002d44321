# An actor that is starting on a silent node waits for that node

## The problem

The [black-box check](runs/black-box-check.md) found that a partition killed an actor that was still starting, although
an actor that had started would have survived it. The constructor was abandoned after 15 s like any task's attempt, and
for an actor with no restarts that was its death.

## The options

| Option | Result |
|---|---|
| Start the actor elsewhere without using a restart, since it has taken no call (27ea02e) | Its callers lose only 15 s. But **7 of 10,000 simulator seeds failed**, because a constructor ran twice despite `max_restarts=0`. |
| **Keep waiting for the constructor, and report the actor as unavailable** (26b37a5) | The constructor runs once, and the actor behaves as a started one does. No seed failed. |

## The choice

We chose the second. The price is that if the node was killed without proof, such an actor stays unavailable instead of
dying. The same is true of an actor that has started.

## Wrong guesses

We thought that an actor which had taken no call had done nothing. Its constructor may have run, and constructors have
side effects.

## Measuring it again

```sh
pytest -k test_an_actor_that_was_sent_to_a_silent_node_is_unavailable_until_that_is_back
```
