//! What the end of a job waits for, and what it reports, when a worker or an actor has debts.

use treadle_core::node::Event;
use treadle_core::owner::Ending;
use treadle_core::protocol::timing::{KILLED_CALLS_LIMIT, WIND_DOWN_LIMIT};

use crate::cluster::{Cluster, output, seconds};

#[test]
fn a_debt_is_heard_only_once_the_driver_has_it() {
    let mut cluster = Cluster::start(2);
    let (_, worker) = cluster.start_task(cluster.driver, 1);
    cluster.paused.insert(cluster.driver.into());
    cluster.owner(worker).declare_debts(Some("an upload".to_owned()), None);
    cluster.run_for(seconds(1));
    assert!(!cluster.owner(worker).are_debts_heard());
    assert!(cluster.node(1).is_some_and(|node| node.report().load.has_residents));
    cluster.paused.clear();
    cluster.run_until(|it| it.owner(worker).are_debts_heard().then_some(()));
}

#[test]
fn a_worker_ends_its_program_only_between_tasks() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (task, worker) = cluster.start_task(driver, 1);
    cluster.owner(worker).declare_debts(Some("an upload".to_owned()), None);
    cluster.run_for(seconds(1));
    assert!(cluster.owner(driver).ask_for_exits(false));
    cluster.run_for(seconds(1));
    assert!(!cluster.owner(worker).start_exit());
    cluster.finish(worker, task, Ending::Returned(output(task, 1, 1, &[])));
    cluster.run_until(|it| (it.owner(driver).await_exits() && it.owner(worker).start_exit()).then_some(()));
    cluster.owner(worker).declare_debts(None, None);
    cluster.owner(worker).program_over();
    cluster.run_for(seconds(1));
    assert!(!cluster.owner(driver).await_exits());
    assert!(cluster.node(1).is_some_and(|node| !node.report().load.has_residents));
}

#[test]
fn a_silent_worker_is_waited_for_until_it_is_given_up_on() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (task, worker) = cluster.start_task(driver, 1);
    cluster.owner(worker).declare_debts(Some("an upload".to_owned()), None);
    cluster.finish(worker, task, Ending::Returned(output(task, 1, 1, &[])));
    cluster.run_for(seconds(1));
    cluster.cut_off(1);
    cluster.owner(driver).ask_for_exits(false);
    cluster.run_for(KILLED_CALLS_LIMIT);
    assert!(cluster.owner(driver).await_exits());
    cluster.run_for(WIND_DOWN_LIMIT - KILLED_CALLS_LIMIT);
    assert!(!cluster.owner(driver).await_exits());
}

#[test]
fn a_drained_worker_stays_for_a_silent_driver_only_to_say_that_its_debts_have_changed() {
    for (before, after) in [(None, None), (Some("an upload"), None), (None, Some("an upload"))] {
        let mut cluster = Cluster::start(2);
        let driver = cluster.driver;
        let (task, worker) = cluster.start_task(driver, 1);
        before.into_iter().for_each(|work| cluster.owner(worker).declare_debts(Some(work.to_owned()), None));
        cluster.run_for(seconds(1));
        cluster.paused.insert(driver.into());
        cluster.owner(worker).declare_debts(after.map(str::to_owned), None);
        cluster.owner(worker).program_over();
        cluster.finish(worker, task, Ending::Returned(output(task, 1, 1, &[])));
        cluster.tell(worker.home, Event::DrainWithin(seconds(1)));
        cluster.run_for(seconds(4));
        assert_eq!(cluster.is_running(worker), before != after);
        cluster.paused.clear();
        cluster.run_until(|it| it.node(1).is_none().then_some(()));
        cluster.owner(driver).ask_for_exits(false);
        cluster.run_for(seconds(1));
        assert!(!cluster.owner(driver).await_exits());
    }
}

#[test]
fn a_kept_file_or_a_begun_exit_fails_the_job_unless_the_driver_hears_that_it_is_finished() {
    for (has_file, is_cut_off) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cluster = Cluster::start(2);
        let driver = cluster.driver;
        let (task, worker) = cluster.start_task(driver, 1);
        cluster.owner(worker).declare_debts(None, has_file.then(|| "rows.gz".to_owned()));
        cluster.finish(worker, task, Ending::Returned(output(task, 1, 1, &[])));
        cluster.owner(worker).declare_exit_handlers(!has_file);
        cluster.run_for(seconds(1));
        if is_cut_off {
            cluster.cut_off(1);
        }
        cluster.owner(driver).ask_for_exits(false);
        cluster.owner(worker).declare_exit_handlers(false);
        cluster.owner(worker).declare_debts(None, None);
        cluster.owner(worker).program_over();
        cluster.run_until(|it| (!it.owner(driver).await_exits()).then_some(()));
        assert_eq!(cluster.owner(driver).conclude_endings().lost_output.is_some(), is_cut_off);
    }
}

#[test]
fn a_failed_write_fails_the_job_although_its_worker_then_exits_in_good_order() {
    let mut cluster = Cluster::start(2);
    let driver = cluster.driver;
    let (_, worker) = cluster.start_task(driver, 1);
    cluster.owner(worker).report_lost_output("The disk is full.".to_owned());
    cluster.owner(worker).declare_debts(None, None);
    cluster.owner(worker).program_over();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.owner(driver).conclude_endings().lost_output.as_deref(), Some("The disk is full."));
}
