"""The programs that interfaces.py times."""
