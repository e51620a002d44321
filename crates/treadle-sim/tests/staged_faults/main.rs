//! Sequences of faults that once broke a promise, staged step by step.
//!
//! A seed means something else after any change to the core, and most of these sequences come up in only one seed of
//! many thousands. Nothing here is random, so each test goes on meeting the case that it was written for.

mod cluster;
mod damaged_replicas;
mod deadlines;
mod debts;
mod departures;
mod dying_workers;
mod groups;
mod halted_creators;
mod hours_of_silence;
mod idle_reads;
mod known_issues;
mod late_answers;
mod left_stops;
mod lineage_cuts;
mod lossy_driver_links;
mod moving_drivers;
mod outboxes;
mod overlapping_faults;
mod partitions;
mod passing_errors;
mod patience;
mod quarantine;
mod repeats;
mod reruns;
mod resumed_runs;
mod stranded;
mod streams;
mod unstored_puts;
mod vanished_owners;
mod waves;
