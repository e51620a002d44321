"""Attacks on real nodes by somebody who does not have the cluster's key. `make check-attacks` runs them, as root.

Each attack has a control, which shows that the test would notice a success. The attacks that need neither root nor load
are in tests/operations: test_untrusted_peers.py, test_http.py and test_dashboard.py.
"""
