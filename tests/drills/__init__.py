"""Fault drills: a fault, and what must hold afterwards. Each asserts its promises, and returns what it measured.

The tests run them small and `bench/faults.py` runs them at full size, where it also judges how long the job took.
"""
