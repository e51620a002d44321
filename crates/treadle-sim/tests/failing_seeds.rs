//! The seeds that fail in a way that no staged fault shows. `journal/runs/simulator-searches.md` says what happens in each.
//!
//! Each test is expected to fail. A change to the core or to the simulator can give a seed another course, so a seed that
//! begins to pass does not show that its bug is fixed. Search for another seed of its kind before you remove its test.

fn assert_passes(seed: u64) {
    if let Err(why) = treadle_sim::run(seed, false).result {
        panic!("seed {seed}: {why}");
    }
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a saved object")]
fn a_driver_at_a_lossy_node_reads_from_a_node_whose_pause_has_ended() {
    assert_passes(5_072_004_171);
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a saved object")]
fn a_driver_that_has_gone_back_to_a_lossy_node_reads_what_a_healthy_node_has() {
    assert_passes(5_074_000_013);
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a task that may be retried")]
fn a_driver_that_has_gone_back_to_a_lossy_node_has_its_task_run_on_a_healthy_one() {
    assert_passes(5_075_000_018);
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a saved object")]
fn a_driver_that_has_left_a_lossy_node_reads_a_result_that_its_new_node_has_just_saved() {
    assert_passes(5_076_102_299);
}

#[test]
#[should_panic(expected = "no allowed error explains OwnerSilent for a saved object")]
fn a_driver_leaves_a_lossy_node_that_is_draining_before_a_worker_gives_up_on_it() {
    assert_passes(5_074_002_585);
}

#[test]
#[should_panic(expected = "no allowed error explains OwnerSilent for a saved object")]
fn a_driver_that_moves_among_lossy_nodes_finds_a_healthy_one_before_a_worker_gives_up_on_it() {
    assert_passes(5_076_205_183);
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a task that may be retried")]
fn a_driver_that_knows_only_a_lossy_node_finds_the_nodes_that_have_joined_since() {
    assert_passes(5_076_100_167);
}

#[test]
#[should_panic(expected = "no allowed error explains Unreachable for a task that may be retried")]
fn a_driver_finds_its_cluster_although_the_last_node_that_it_knew_left_while_it_was_losing_packets() {
    assert_passes(5_076_204_470);
}

#[test]
#[should_panic(expected = "an owner leaked")]
fn a_driver_frees_what_it_had_sent_to_nodes_that_left_while_its_own_was_cut_off() {
    assert_passes(5_075_001_736);
}

#[test]
#[should_panic(expected = "a restart or a drain never finished")]
fn a_restarted_node_catches_up_although_its_only_peer_was_cut_off_while_the_other_nodes_left() {
    assert_passes(3_077_000_394);
}

/// These runs break no promise, but the oracle cannot tell that.
mod beyond_the_oracle {
    use super::assert_passes;

    #[test]
    #[should_panic(expected = "no allowed error explains NoCopy")]
    fn an_only_copy_may_be_lost_while_the_news_of_it_is_on_its_way() {
        assert_passes(5_074_001_933);
    }

    #[test]
    #[should_panic(expected = "no allowed error explains Cancelled")]
    fn a_constructor_that_is_being_halted_may_see_its_child_cancelled() {
        assert_passes(7_475_000_014);
    }

    #[test]
    #[should_panic(expected = "no allowed error explains Unreachable")]
    fn a_driver_may_have_an_error_while_the_only_node_in_its_reach_has_not_joined() {
        assert_passes(5_076_103_091);
    }

    #[test]
    #[should_panic(expected = "no allowed error explains Unreachable")]
    fn a_read_of_a_damaged_replica_may_fail_within_a_second_of_the_end_of_a_partition() {
        assert_passes(5_076_301_469);
    }
}
