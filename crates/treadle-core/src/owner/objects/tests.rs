use bytes::Bytes;

use super::state::table::{RecordState, Watcher};
use super::state::unavailable::DeclaredLoss;
use super::{ObjectEvent, Objects};
use crate::owner::samples::{other_worker, sample_record, stored_on, stored_result};
use crate::owner::session::Context;
use crate::owner::types::Status;
use crate::protocol::failure::{Loss, lost};
use crate::protocol::ids::{Attempt, AttemptId, OperationId, RecordId};
use crate::protocol::member::Health;
use crate::protocol::message::{OwnerToNode, OwnerToOwner};
use crate::protocol::outcome::Outcome;
use crate::protocol::timing::OWN_SILENCE_WITHDRAWN_WITHIN;

fn worker() -> (Context, Objects) {
    let ctx = Context::sample_worker();
    let objects = Objects::new(ctx.id());
    (ctx, objects)
}

/// Works off the worklists that free records, as the `Owner` would for records that have no task.
fn collect_garbage(ctx: &mut Context, objects: &mut Objects) {
    while objects.has_refs_to_release() || objects.has_gc_candidates() {
        objects.release_one(ctx);
        if let Some(id) = objects.next_unreferenced(ctx) {
            objects.free(ctx, id);
        }
    }
    objects.check_invariants();
}

#[test]
fn a_value_keeps_the_refs_inside_it_alive_until_it_is_freed_itself() {
    let (mut ctx, mut objects) = worker();
    let inner = objects.put(&mut ctx, Bytes::from("inner"), Vec::new(), true);
    let outer = objects.put(&mut ctx, Bytes::from("outer"), vec![inner.span()], true);
    objects.release(&ctx, inner.span());
    collect_garbage(&mut ctx, &mut objects);
    assert_eq!((objects.len(), objects.bytes_in_memory()), (2, 10));
    objects.release(&ctx, outer.span());
    collect_garbage(&mut ctx, &mut objects);
    assert_eq!((objects.len(), objects.bytes_in_memory()), (0, 0));
}

/// The driver borrows what a worker's lineage names, and may do so after the worker has dropped it.
#[test]
fn a_put_that_was_freed_while_it_was_being_stored_stays_freed_although_a_late_borrow_names_it() {
    let (mut ctx, mut objects) = worker();
    let put = objects.put(&mut ctx, Bytes::from(vec![0; 1 << 20]), Vec::new(), true);
    objects.release(&ctx, put.span());
    collect_garbage(&mut ctx, &mut objects);
    objects.add_borrows(&ctx, ctx.driver_id(), &[put.span()]);
    objects.check_invariants();
    let attempt_id = AttemptId { record: put.record, attempt: Attempt(0) };
    objects.on_put_ended(&mut ctx, attempt_id, stored_result(stored_on(0, [1, 2]), 0));
    assert_eq!(objects.status(&ctx, put.record), Status::Failed(lost(put, Loss::Freed)));
}

#[test]
fn a_release_takes_effect_only_when_the_last_pin_has_gone() {
    let (mut ctx, mut objects) = worker();
    let object = objects.put(&mut ctx, Bytes::from("pinned"), Vec::new(), true);
    (0..2).for_each(|_| objects.pin(object.record));
    objects.release(&ctx, object.span());
    for is_kept in [true, false] {
        objects.unpin(object.record);
        collect_garbage(&mut ctx, &mut objects);
        assert_eq!(objects.contains(object.record), is_kept);
    }
}

#[test]
fn a_ref_that_is_dropped_before_the_next_round_costs_no_message() {
    let (mut ctx, mut objects) = worker();
    objects.add_refs(&ctx, &[sample_record(1).span(0..1)]);
    objects.release(&ctx, sample_record(1).span(0..1));
    objects.tick_borrows(&ctx);
    objects.register_borrows(&mut ctx);
    assert!(objects.is_empty() && ctx.take_sent_to_owners().is_empty());
}

#[test]
fn nothing_is_released_until_the_borrows_taken_before_it_are_confirmed() {
    let (mut ctx, mut objects) = worker();
    let run_round = |ctx: &mut Context, objects: &mut Objects| {
        objects.tick_borrows(ctx);
        (0..2).for_each(|_| objects.register_borrows(ctx));
        objects.check_invariants();
        ctx.take_sent_to_owners()
    };
    let outer = sample_record(1).span(0..1);
    let inner = RecordId { owner: other_worker(2), ..sample_record(1) }.span(0..1);
    objects.add_refs(&ctx, &[outer]);
    run_round(&mut ctx, &mut objects);
    objects.confirm_request(ctx.last_request());

    objects.add_refs(&ctx, &[inner]);
    objects.release(&ctx, outer);
    let [(_, OwnerToOwner::AddBorrows { id, .. })] = run_round(&mut ctx, &mut objects)[..] else {
        panic!("only the new borrow may be sent")
    };
    objects.confirm_request(id);
    assert!(matches!(run_round(&mut ctx, &mut objects)[..], [(_, OwnerToOwner::RemoveBorrows(_))]));
}

#[test]
fn a_release_overtakes_only_the_registrations_that_were_sent_before_its_arrival() {
    let (mut ctx, mut objects) = worker();
    let released_to = |ctx: &mut Context, objects: &mut Objects| -> Vec<_> {
        for _ in 0..3 {
            objects.tick_borrows(ctx);
            objects.register_borrows(ctx);
        }
        objects.check_invariants();
        let sent = ctx.take_sent_to_owners().into_iter();
        sent.filter(|(_, it)| matches!(it, OwnerToOwner::RemoveBorrows(_))).map(|(to, _)| to).collect()
    };
    let [earlier, silent, later, inside_later] =
        [1, 2, 3, 4].map(|it| RecordId { owner: other_worker(it), ..sample_record(1) }.span(0..1));
    ctx.set_health(&[silent.record.owner.into()], Health::GivenUp);
    for span in [earlier, silent, later] {
        objects.add_refs(&ctx, &[span]);
        released_to(&mut ctx, &mut objects);
        if span != silent {
            objects.confirm_request(ctx.last_request());
        }
    }
    objects.add_refs(&ctx, &[inside_later]);
    objects.release_all(&ctx, &[earlier, later]);
    assert_eq!(released_to(&mut ctx, &mut objects), []);
    objects.confirm_request(ctx.last_request());
    assert_eq!(released_to(&mut ctx, &mut objects), [later.record.owner]);
}

#[test]
fn a_borrower_keeps_an_object_alive_and_is_told_of_its_loss_and_of_its_return() {
    let (mut ctx, mut objects) = worker();
    let (id, borrower) = (ctx.own_record(1), other_worker(1));
    objects.create(id, 1);
    objects.resolve(&mut ctx, id, RecordState::Stored(stored_on(0, [2, 3])));
    objects.add_borrows(&ctx, borrower, &[id.span(0..1)]);
    objects.release(&ctx, id.span(0..1));
    collect_garbage(&mut ctx, &mut objects);

    objects.declare_lost(&mut ctx, id, DeclaredLoss::Whole(Loss::Unreachable));
    objects.mark_available(&mut ctx, id);
    let sent = ctx.take_sent_to_owners();
    assert!(matches!(sent[..], [(_, OwnerToOwner::Lost { .. }), (_, OwnerToOwner::Located { .. })]));

    objects.remove_borrows(&ctx, borrower, &[id.span(0..1)]);
    collect_garbage(&mut ctx, &mut objects);
    let deletions = ctx.take_sent_to_nodes().into_iter().filter(|(_, it)| matches!(it, OwnerToNode::DeleteReplicas(_)));
    assert_eq!(deletions.count(), 2);
}

#[test]
fn watchers_that_are_no_longer_wanted_do_not_pile_up() {
    let (ctx, mut objects) = worker();
    let id = ctx.own_record(1);
    objects.create(id, 1);
    for nth in 0..1000 {
        let watcher = Watcher::Operation(OperationId(nth), 1);
        objects.watch(&ctx, id, watcher);
        if objects.next_event() == Some(ObjectEvent::WatchersAtCapacity(id)) {
            objects.retain_watchers(id, |other| other == watcher);
        }
        assert!(objects[id].watchers().len() <= 8);
    }
}

#[test]
fn a_report_of_this_processs_own_silence_reaches_its_waiters_only_if_it_is_not_soon_withdrawn() {
    for is_withdrawn in [false, true] {
        let ((mut ctx, mut objects), task) = (worker(), sample_record(1));
        objects.add_refs(&ctx, &[task.span(0..1)]);
        let loss = lost(ctx.own_record(1).object(0), Loss::OwnerSilent);
        objects.on_borrowed_record_blocked(&mut ctx, task, Some(loss.clone()));
        assert_eq!(objects.status(&ctx, task), Status::Pending);
        if is_withdrawn {
            objects.on_borrowed_record_blocked(&mut ctx, task, None);
        }
        ctx.pass_time(OWN_SILENCE_WITHDRAWN_WITHIN);
        objects.tick_blocked_records(&mut ctx);
        assert_eq!(objects.status(&ctx, task), if is_withdrawn { Status::Pending } else { Status::Failed(loss) });
    }
}

#[test]
fn a_loss_that_the_driver_declared_in_a_silent_creators_place_ends_when_the_creator_is_back() {
    let ((mut ctx, mut objects), id) = (worker(), sample_record(1));
    let status_after_scan = |ctx: &mut Context, objects: &mut Objects| {
        objects.start_creator_scan();
        objects.scan_one_creator(ctx);
        objects.status(ctx, id)
    };
    objects.add_refs(&ctx, &[id.span(0..1)]);
    objects.learn_from_heir(id, Outcome::Stored(stored_on(0, [2, 3])));
    ctx.set_health(&[id.owner.into()], Health::GivenUp);
    objects.on_lost(&mut ctx, id, Loss::OwnerSilent);
    assert!(matches!(status_after_scan(&mut ctx, &mut objects), Status::Failed(_)));
    ctx.set_health(&[], Health::Healthy);
    assert_eq!(status_after_scan(&mut ctx, &mut objects), Status::Saved);
}

#[test]
fn a_worker_that_restores_an_argument_keeps_its_replicas_until_it_is_freed() {
    let deletes = |ctx: &mut Context| {
        ctx.take_sent_to_nodes().into_iter().any(|(_, message)| matches!(message, OwnerToNode::DeleteReplicas(_)))
    };
    for (mut ctx, keeps) in [(Context::sample_driver(), false), (Context::sample_worker(), true)] {
        let (mut objects, value) = (Objects::new(ctx.id()), Bytes::from("value"));
        let (id, locations) = (objects.put_in_memory(&mut ctx, value.clone()).record, stored_on(0, [2, 3]));
        objects.table.set_state(&mut ctx, id, RecordState::Stored(locations.clone()));
        objects.arguments_mut().insert(ctx.now(), id, value, u64::MAX);
        assert!(objects.restore_argument(&mut ctx, id));
        assert_eq!([!deletes(&mut ctx), objects.is_former_attempt(locations.attempt_id(id))], [keeps; 2]);
        objects.free(&mut ctx, id);
        assert_eq!((deletes(&mut ctx), objects.is_former_attempt(locations.attempt_id(id))), (keeps, false));
    }
}
