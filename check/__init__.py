"""A black-box check in the style of Jepsen, which records what clients send and get back while faults are injected.

It then judges that history against PROMISES.md. It knows Treadle only as a user does: by its documents, its command
line and its Python API. README.md has a map of the modules.
"""
