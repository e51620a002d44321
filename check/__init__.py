"""Records what clients send and get back while nodes fail, and holds that record against PROMISES.md.

It knows Treadle only as a user does: by its documents, its command line and its Python API.
"""
