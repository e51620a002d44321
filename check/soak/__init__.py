"""The soak test, which runs jobs for a long time and fails if an answer is wrong or a resource's use keeps growing."""
