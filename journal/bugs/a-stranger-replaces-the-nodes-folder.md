# A stranger who owned the parent of a node's folder read its spilled objects

## How it showed

Another user made the parent of `--dir` first, moved the node's folder aside, and put their own in its place. The node
spilled objects into it. A key file that every user could read was accepted too.

Found by the independent review of a92818d.

## The cause

`private_folder` checked only the last part of the path, and `ClusterKey::load` checked nothing.

## The fix

`private_folder` refuses a folder that another user could replace through any folder or link on the way to it. A key
file is refused if every user can read it, or if a stranger could have put it there.

## The cost

A folder under one that a group or everyone can write to needs the sticky bit there. That includes a Kubernetes
`emptyDir`, so the manifest now mounts a private folder inside it.

## The test

`test_a_node_refuses_a_folder_that_a_stranger_could_replace` and `test_a_key_that_a_stranger_may_know_is_refused` in
`tests/operations/test_local_strangers.py`.
