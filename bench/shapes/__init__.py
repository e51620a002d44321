"""The programs that other_shapes.py runs. Each takes a `Trial`, and returns whether its answer was right."""
