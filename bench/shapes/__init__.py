"""The programs that other_shapes.py runs. Each takes a `Trial`, and says whether its answer was right."""
