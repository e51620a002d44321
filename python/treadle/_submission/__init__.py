"""What `.remote(...)` needs in Python, for functions, actor classes and actor methods alike.

The first call checks the options and builds a template in the extension. Later calls go straight to that template, so
nothing in this package runs once for each task.

| Module | What it is for |
|---|---|
| `submitter` | The base class that provides `.remote(...)`, with its types. |
| `templates` | Pickles a function or a class, and turns options into the keywords of a template. |
| `signature` | Checks a call's arguments when the call is submitted. |
| `actor_handle` | `ActorHandle` and `ActorMethod`. |
| `actor_interface` | The description of an actor's methods that travels with each handle. |
"""
