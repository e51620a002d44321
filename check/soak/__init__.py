"""Runs jobs for a long time, and fails if an answer is wrong or if anything that should stay flat grows."""
