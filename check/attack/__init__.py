"""What somebody without the key can try against real nodes. `make check-attacks` runs it all, as root.

Each attack has a control, which shows that it would have been seen to succeed. What needs neither root nor load is in
tests/operations: test_untrusted_peers.py, test_http.py and test_dashboard.py.
"""
