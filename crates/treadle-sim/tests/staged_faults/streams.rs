//! A stream's lost items are computed again, even while its generator is still running. A generator waits for a silent caller.

use treadle_core::owner::{Answer, Outage, Step};
use treadle_core::protocol::ids::RecordId;
use treadle_core::protocol::task::{Returns, Template};

use crate::cluster::{Cluster, Get, LARGE, SMALL, output, seconds};

#[test]
fn an_item_that_is_lost_after_the_running_attempt_has_passed_it_is_computed_again() {
    let mut cluster = Cluster::start(3);
    let driver = cluster.driver;
    let task = cluster.submit(driver, Template { second_copy: false, ..cluster.template(1, Returns::Stream) });
    let item = RecordId { item: 1, ..task };
    let run_up_to_the_item = |cluster: &mut Cluster| {
        let worker = cluster.start_attempt(task);
        cluster.owner(worker).yield_item(task, output(item, 1, LARGE, &[]));
        cluster.run_for(seconds(1));
        worker
    };
    let first = run_up_to_the_item(&mut cluster);
    // The retry runs on another node, and its copy of the item is discarded.
    cluster.cut_off(1);
    cluster.run_for(seconds(20));
    cluster.heal();
    cluster.run_for(seconds(5));
    let second = run_up_to_the_item(&mut cluster);
    assert_ne!(second.home, first.home);

    cluster.kill_node(first.home);
    cluster.prove_dead(first.home);
    run_up_to_the_item(&mut cluster);
    assert_eq!(cluster.get(driver, item.object(0)), Ok(()));
}

#[test]
fn a_generator_waits_for_a_silent_caller_and_lends_its_cpu_meanwhile() {
    let mut cluster = Cluster::start(2);
    let caller = cluster.start_actor(0);
    let task = cluster.submit(caller, cluster.template(1, Returns::Stream));
    let (worker, mut yielded) = (cluster.start_attempt(task), 0);
    let mut run_generator_for = |cluster: &mut Cluster, count| {
        for _ in 0..count {
            while cluster.owner(worker).check_item_window(task).is_ok() {
                yielded += 1;
                cluster.owner(worker).yield_item(task, output(RecordId { item: yielded, ..task }, 1, SMALL, &[]));
            }
            cluster.run_for(seconds(1));
        }
        (yielded, cluster.node(1).expect("it is running").report().available.cpu)
    };
    cluster.paused.insert(caller.into());
    let (items, free) = run_generator_for(&mut cluster, 13);
    let (later_items, later_free) = run_generator_for(&mut cluster, 10);
    assert!(later_items == items && later_free > free);
    cluster.paused.clear();
    let (last_items, last_free) = run_generator_for(&mut cluster, 5);
    assert!(last_items > items && last_free == free);
}

#[test]
fn an_attempt_that_has_been_replaced_is_not_told_that_a_streamed_input_was_freed() {
    let mut cluster = Cluster::start(2);
    let (driver, (_, worker)) = (cluster.driver, cluster.start_task(cluster.driver, 1));
    let input = cluster.put(driver, LARGE);
    cluster.run_for(seconds(1));
    cluster.owner(driver).release(input.span());
    cluster.run_for(seconds(2));
    cluster.owner(worker).acquire(&[input.span()], Default::default());
    let Step::Pending(get) = cluster.owner(worker).get_after_miss(&[input.span()], Outage::default(), false) else {
        panic!("its owner must be asked")
    };
    assert!(matches!(cluster.answer(Get::Waiting(worker, get)), Answer::Failed(_, failure) if failure.is_transient()));
    assert!(
        cluster.get(worker, input).is_err_and(|failure| !failure.is_transient()),
        "a plain get says that it was freed"
    );
}
