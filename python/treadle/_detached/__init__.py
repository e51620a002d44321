"""Actors and placement groups that outlive the job that made them. See journal/detached-actors.md.

Each has a *keeper*: a submitted job whose driver owns it, and which standbys start again when its node is lost. The
registry says which keeper counts. Nothing here is imported until a program uses a shared name.

| Module | What it is for |
|---|---|
| `entries` | What the registry holds for a name. |
| `names` | Finds, claims and frees a name, and clears up after a keeper that has gone. |
| `orders` | Packs what a keeper needs, and submits the keeper. |
| `handles` | Handles that follow an actor from one keeper to the next. |
| `actors`, `groups` | What the public calls do for a detached actor or group. |
| `keeper` | The keeper's program. |
| `command` | `treadle actors`. |
"""
