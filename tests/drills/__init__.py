"""Fault drills. Each injects a fault, asserts the promises that must hold afterwards, and returns what it measured.

The tests run the drills at a small size. `bench/faults.py` runs them at full size, and also judges how long they took.
"""
