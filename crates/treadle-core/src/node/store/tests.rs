use std::iter;

use bytes::Bytes;

use super::*;
use crate::node::cluster::Cluster;
use crate::node::testing::{MIB, attempt, cluster_with, driver, effects, node, sent_to_owners, wait};
use crate::protocol::ids::RecordId;
use crate::protocol::member::Member;
use crate::protocol::timing::{COLLECT_GARBAGE_EVERY, DISK_SUSPECT_AFTER, GIVE_UP_AFTER, SHORTAGE_LASTS_AFTER, TICK};

const BACKUP: Role = Role::Backup { read_here: Vec::new() };

/// A store of 100 MiB in a cluster of two nodes.
struct Fixture {
    ctx: Context,
    cluster: Cluster,
    store: Store,
}

impl Fixture {
    /// Stores this many parts of two pieces, each of 1 MiB.
    fn with_parts(count: u64, role: Role, peer: NodeId) -> Self {
        let (ctx, cluster) = cluster_with([peer]);
        let mut fixture = Self { ctx, cluster, store: Store::default() };
        (0..count).for_each(|serial| fixture.insert(attempt(serial), role.clone()));
        fixture
    }

    fn insert(&mut self, attempt_id: AttemptId, role: Role) {
        let (stripe, segment) =
            (StripeId { attempt_id, indices: 0..2 }, Segment::new([MIB, 2 * MIB], vec![0; 2 << 20].into()));
        self.store.insert(&mut self.ctx, stripe, segment, role, ReplyTo::Commit(attempt_id));
    }

    /// Returns the I/O jobs that the store starts.
    fn make_room(&mut self) -> Vec<(IoJobId, IoJob)> {
        self.store.make_room(&mut self.ctx, self.cluster.peers());
        self.store.start_loads(&mut self.ctx);
        self.store.check_invariants();
        let job = |effect| if let Effect::Io { id, job } = effect { Some((id, job)) } else { None };
        effects(&mut self.ctx).into_iter().filter_map(job).collect()
    }

    fn finish(&mut self, jobs: Vec<(IoJobId, IoJob)>, result: IoResult) {
        jobs.into_iter().for_each(|(id, _)| self.store.on_io_done(&mut self.ctx, id, vec![result.clone()]));
    }

    fn events(&mut self) -> Vec<StoreEvent> {
        iter::from_fn(|| self.store.next_event()).collect()
    }

    /// Returns how many parts have been admitted and how many refused since the last call.
    fn decisions(&mut self) -> (usize, usize) {
        let events = self.events();
        let count = |wanted| {
            events
                .iter()
                .filter(|it| matches!(it, StoreEvent::AdmissionDecided { admission, .. } if *admission == wanted))
                .count()
        };
        (count(Admission::Admitted), count(Admission::Full))
    }

    /// Returns a store in which the first part is on disk, and the job that is loading a byte of that part.
    fn loading_from_disk() -> (Self, IoJobId) {
        let mut fixture = Self::with_parts(41, Role::Primary, node(1));
        let spills = fixture.make_room();
        fixture.finish(spills, Ok(Bytes::new()));
        fixture.events();
        sent_to_owners(&mut fixture.ctx);
        let job = IoJob::Load(vec![fixture.store.parts().of(attempt(0))[0].extent(0..1)], Access::Keeping);
        fixture.store.load(&mut fixture.ctx, Consumer::Staging, job, LoadFor::Read(ReadLoad::Pull(RequestId(1))));
        let id = fixture.make_room()[0].0;
        (fixture, id)
    }
}

fn spills(parts: u64, role: Role, peer: NodeId) -> usize {
    Fixture::with_parts(parts, role, peer).make_room().iter().filter(|(_, job)| job.is_write()).count()
}

#[test]
fn a_half_full_store_spills_a_few_backups() {
    assert_eq!(spills(25, BACKUP, node(1)), 0);
    assert_eq!(spills(40, BACKUP, node(1)), 3);
}

#[test]
fn stripes_are_merged_into_one_run_past_the_other_parts_between_them() {
    let mut fixture = Fixture::with_parts(0, Role::Primary, node(1));
    let (stripe, whole) = (Segment::new((1..=8).map(|nth| nth * MIB / 8), vec![0; 1 << 20].into()), vec![0; 1 << 20]);
    for (serial, segment) in (0..81).zip([stripe, Segment::single(whole.into())].iter().cycle()) {
        let stripe = StripeId { attempt_id: attempt(serial), indices: 0..segment.contents.index_limit() };
        fixture.store.insert(
            &mut fixture.ctx,
            stripe,
            segment.clone(),
            Role::Primary,
            ReplyTo::Commit(attempt(serial)),
        );
    }
    let jobs = fixture.make_room();
    assert!(matches!(&jobs[..], [(_, IoJob::SpillRun { rows, .. })] if rows.len() == 13));
    let metadata = fixture.store.parts().metadata_bytes();
    fixture.finish(jobs, Ok(Bytes::new()));
    assert!(fixture.store.parts().spilled().map(|(id, _)| id).eq((0..26).step_by(2).map(attempt)));
    assert!(fixture.store.parts().metadata_bytes() > metadata + 13 * 8 * 4);
}

#[test]
fn the_stripes_of_a_hot_index_share_a_run_and_are_not_copied() {
    let mut fixture = Fixture::with_parts(0, Role::Primary, node(1));
    let segment = Segment::new([0, MIB / 2], vec![0; 1 << 19].into()).slice(1..2);
    for attempt_id in (0..161).map(attempt) {
        let (stripe, reply_to) = (StripeId { attempt_id, indices: 1..2 }, ReplyTo::Commit(attempt_id));
        fixture.store.insert(&mut fixture.ctx, stripe, segment.clone(), Role::Primary, reply_to);
    }
    let [(_, IoJob::SpillRun { rows, .. })] = &fixture.make_room()[..] else { panic!("one run makes enough room") };
    assert!(rows.len() == 25 && rows.iter().all(|row| row.merged == Some(Vec::new())));
}

#[test]
fn other_replicas_and_shared_disks_wait_until_room_is_short() {
    for (role, peer) in [(Role::Primary, node(1)), (BACKUP, NodeId::new(0, 1))] {
        assert_eq!(spills(40, role.clone(), peer), 0);
        assert_eq!(spills(41, role, peer), 1);
    }
}

#[test]
fn parts_that_overfill_the_store_wait_for_spills_and_the_newest_are_refused_if_those_fail() {
    for (result, decisions) in [(Ok(Bytes::new()), (52, 0)), (Err(IoError::Transient), (50, 2))] {
        let mut fixture = Fixture::with_parts(52, Role::Primary, node(1));
        let spills = fixture.make_room();
        assert_eq!((fixture.decisions(), fixture.store.admitted_pieces().count()), ((0, 0), 0));
        fixture.finish(spills, result);
        fixture.make_room();
        assert_eq!(fixture.decisions(), decisions);
        assert_eq!(fixture.store.parts().of(attempt(51)).is_empty(), decisions.1 > 0);
    }
}

#[test]
fn the_file_of_a_part_that_was_removed_during_its_spill_is_deleted() {
    let mut fixture = Fixture::with_parts(41, Role::Primary, node(1));
    let spills = fixture.make_room();
    fixture.store.remove(attempt(0));
    fixture.finish(spills, Ok(Bytes::new()));
    fixture.store.make_room(&mut fixture.ctx, fixture.cluster.peers());
    assert!(matches!(effects(&mut fixture.ctx)[..], [Effect::Delete(_)]));
    assert_eq!(fixture.store.parts().spilled_bytes(), 0);
}

#[test]
fn a_stalled_load_fails_once_and_its_late_result_is_dropped() {
    let (mut fixture, id) = Fixture::loading_from_disk();
    wait(&mut fixture.ctx, DISK_SUSPECT_AFTER);
    fixture.store.tick(&mut fixture.ctx, fixture.cluster.peers());
    assert!(matches!(&fixture.events()[..], [StoreEvent::Loaded(_, results)] if *results == [Err(IoError::Transient)]));
    fixture.store.on_io_done(&mut fixture.ctx, id, vec![Ok(Bytes::new())]);
    assert!(fixture.events().is_empty());
    fixture.store.check_invariants();
}

#[test]
fn a_file_whose_reads_hang_does_not_take_every_thread() {
    let mut fixture = Fixture::with_parts(42, Role::Primary, node(1));
    let spills = fixture.make_room();
    fixture.finish(spills, Ok(Bytes::new()));
    let load = |fixture: &mut Fixture, serial| {
        let job = IoJob::Load(vec![fixture.store.parts().of(attempt(serial))[0].extent(0..1)], Access::Keeping);
        fixture.store.load(&mut fixture.ctx, Consumer::Staging, job, LoadFor::Read(ReadLoad::Pull(RequestId(1))));
        fixture.make_room()
    };
    for _ in 0..2 * io_scheduler::IO_JOBS_AT_ONCE {
        load(&mut fixture, 0);
        wait(&mut fixture.ctx, DISK_SUSPECT_AFTER / 2);
        let of_another_file = load(&mut fixture, 1);
        assert_eq!(of_another_file.len(), 1);
        fixture.finish(of_another_file, Ok(Bytes::new()));
        wait(&mut fixture.ctx, DISK_SUSPECT_AFTER / 2);
        let failed = fixture.store.io.fail_stalled_loads(fixture.ctx.now());
        failed.into_iter().for_each(|ended| fixture.store.on_io_ended(&mut fixture.ctx, ended));
        fixture.store.settle_credit(&mut fixture.ctx);
    }
}

#[test]
fn files_on_which_many_loads_hang_at_once_leave_the_rest_of_the_disk_readable() {
    let mut fixture = Fixture::with_parts(60, Role::Primary, node(1));
    while let spills = fixture.make_room()
        && !spills.is_empty()
    {
        fixture.finish(spills, Ok(Bytes::new()));
    }
    let load = |fixture: &mut Fixture, serial| {
        let job = IoJob::Load(vec![fixture.store.parts().of(attempt(serial))[0].extent(0..1)], Access::Keeping);
        fixture.store.load(&mut fixture.ctx, Consumer::Staging, job, LoadFor::Read(ReadLoad::Pull(RequestId(1))));
        fixture.make_room()
    };
    for bad in 1..=6 {
        let hanging = (0..io_scheduler::IO_JOBS_AT_ONCE).flat_map(|_| load(&mut fixture, bad)).count();
        assert_eq!(hanging, io_scheduler::IO_JOBS_AT_ONCE);
        wait(&mut fixture.ctx, DISK_SUSPECT_AFTER);
        let failed = fixture.store.io.fail_stalled_loads(fixture.ctx.now());
        failed.into_iter().for_each(|ended| fixture.store.on_io_ended(&mut fixture.ctx, ended));
        fixture.store.settle_credit(&mut fixture.ctx);

        // The disk counts as stalled until a probe succeeds.
        assert!(fixture.store.io.is_probe_due(fixture.ctx.now()));
        let part = &fixture.store.parts().of(attempt(0))[0];
        let (job, purpose) =
            (IoJob::Load(vec![part.extent(0..1)], Access::Keeping), IoPurpose::DiskProbe(attempt(0), part.id));
        fixture.store.io.start_probe(&mut fixture.ctx, job, purpose);
        let probe = fixture.make_room();
        fixture.finish(probe, Ok(Bytes::new()));
        let sound = load(&mut fixture, 0);
        assert_eq!(sound.len(), 1);
        fixture.finish(sound, Ok(Bytes::new()));
        fixture.store.check_invariants();
    }
}

#[test]
fn a_dead_disk_has_the_pieces_of_a_part_with_many_gaps_marked_too() {
    let mut fixture = Fixture::with_parts(1, Role::Primary, node(1));
    fixture.store.note_gaps_of_last_part(attempt(0), &[2, 3]);
    let Store { parts, inspector, .. } = &mut fixture.store;
    let (id, contents) = (parts.last_id(), parts.of(attempt(0))[0].contents.clone());
    parts.replace(attempt(0), id, contents, parts::Place::Disk { file: FileId(1), offset: 0 });
    inspector.on_disk_failed(fixture.ctx.now(), parts);
    inspector.mark_unreadable(fixture.ctx.now() + REPLACE_UNREADABLE_AFTER, parts);
    assert_eq!(parts.gaps(attempt(0), 0..4).count(), 4);
}

#[test]
fn only_a_damaged_read_of_the_current_file_condemns_a_piece_and_the_last_piece_removes_the_part() {
    let (mut fixture, _) = Fixture::loading_from_disk();
    let Fixture { ctx, store, .. } = &mut fixture;
    let file = store.parts().of(attempt(0))[0].file();
    let mut check = |index, file, error| store.check_piece(ctx, (attempt(0), index), file, false, Err(error));
    assert_eq!(check(0, file, IoError::Transient), Err(IoError::Transient));
    assert_eq!(check(0, Some(FileId(u64::MAX)), IoError::Damaged), Err(IoError::Transient));
    assert_eq!(check(0, file, IoError::Damaged), Err(IoError::Damaged));
    assert_eq!([0, 1].map(|index| store.parts().find(attempt(0), index).is_some()), [false, true]);
    assert!(matches!(&sent_to_owners(ctx)[..], [(_, NodeToOwner::DamagedPieces { pieces, .. })] if *pieces == [0]));
    assert!(matches!(fixture.events()[..], [StoreEvent::FoundCorrupt { .. }, StoreEvent::Changed(_)]));

    let Fixture { ctx, store, .. } = &mut fixture;
    assert_eq!(store.check_piece(ctx, (attempt(0), 1), file, false, Err(IoError::Damaged)), Err(IoError::Damaged));
    assert!(store.parts().of(attempt(0)).is_empty());
    assert!(matches!(sent_to_owners(ctx)[..], [(_, NodeToOwner::ReplicaLost { .. }), _]));
}

#[test]
fn a_file_is_not_deleted_until_the_loads_that_were_asked_of_it_have_ended() {
    let (mut fixture, id) = Fixture::loading_from_disk();
    fixture.store.remove(attempt(0));
    let deletes = |fixture: &mut Fixture| {
        fixture.store.make_room(&mut fixture.ctx, fixture.cluster.peers());
        effects(&mut fixture.ctx).iter().any(|effect| matches!(effect, Effect::Delete(_)))
    };
    assert!(!deletes(&mut fixture));
    fixture.store.on_io_done(&mut fixture.ctx, id, vec![Ok(Bytes::new())]);
    assert!(fixture.store.needs_to_make_room() && deletes(&mut fixture));
}

#[test]
fn a_load_that_waits_for_a_silent_reader_does_not_keep_a_freed_file() {
    let (mut fixture, id) = Fixture::loading_from_disk();
    let Fixture { ctx, cluster, store } = &mut fixture;
    store.on_io_done(ctx, id, vec![Ok(Bytes::new())]);
    let job = IoJob::Load(vec![store.parts().of(attempt(0))[0].extent(0..1)], Access::Keeping);
    store.load(ctx, Consumer::Reader(node(1).into()), job, LoadFor::Read(ReadLoad::Reply(node(1), RequestId(2))));
    store.remove(attempt(0));
    let end = ctx.now() + GIVE_UP_AFTER;
    while ctx.now() < end {
        store.review_credit(ctx, cluster.peers_mut());
        wait(ctx, TICK);
        cluster.run_failure_detector(ctx, |_| false);
    }
    store.make_room(ctx, cluster.peers());
    store.check_invariants();
    assert!(effects(ctx).iter().any(|effect| matches!(effect, Effect::Delete(_))));
}

#[test]
fn only_a_nearly_full_store_asks_for_garbage_collection_and_not_too_often() {
    let mut fixture = Fixture::with_parts(40, Role::Primary, node(1));
    let requests = |fixture: &mut Fixture| {
        fixture.make_room();
        sent_to_owners(&mut fixture.ctx).iter().filter(|(_, it)| matches!(it, NodeToOwner::CollectGarbage)).count()
    };
    assert_eq!(requests(&mut fixture), 0);
    fixture.insert(attempt(40), Role::Primary);
    assert_eq!([requests(&mut fixture), requests(&mut fixture)], [1, 0]);
    wait(&mut fixture.ctx, COLLECT_GARBAGE_EVERY);
    assert_eq!(requests(&mut fixture), 1);
}

#[test]
fn compaction_keeps_only_the_live_pieces() {
    let mut fixture = Fixture::with_parts(1, Role::Primary, node(1));
    fixture.store.compact(&[attempt(0)], LivePieces { indices: iter::once(1..2).collect(), must_delete: false });
    let jobs = fixture.make_room();
    fixture.finish(jobs, Ok(vec![0; 1 << 20].into()));
    let parts = fixture.store.parts();
    assert_eq!(
        ([0, 1].map(|index| parts.find(attempt(0), index).is_some()), parts.memory_bytes()),
        ([false, true], MIB)
    );
}

#[test]
fn spilled_parts_lose_their_freed_pieces_file_by_file_and_nothing_is_read_or_written() {
    let mut fixture = Fixture::with_parts(0, Role::Primary, node(1));
    let stripe = Segment::new((1..=8).map(|nth| nth * MIB / 32), vec![0; 1 << 18].into());
    for attempt_id in (0..400).map(attempt) {
        let (id, reply_to) = (StripeId { attempt_id, indices: 0..8 }, ReplyTo::Commit(attempt_id));
        fixture.store.insert(&mut fixture.ctx, id, stripe.clone(), Role::Primary, reply_to);
    }
    let spills = fixture.make_room();
    assert_eq!(spills.len(), 2);
    fixture.finish(spills, Ok(Bytes::new()));
    for serial in (0..20).flat_map(|nth| [nth, 60 + nth]) {
        fixture
            .store
            .compact(&[attempt(serial)], LivePieces { indices: iter::once(0..1).collect(), must_delete: false });
    }
    assert!(fixture.make_room().is_empty());
    let spilled_bytes = fixture.store.parts().spilled_bytes();
    fixture.store.tick(&mut fixture.ctx, fixture.cluster.peers());
    for _ in 0..2 {
        let jobs = fixture.make_room();
        assert!(matches!(jobs[..], [(_, IoJob::Trim { .. })]));
        fixture.finish(jobs, IoJob::trimmed_to(0));
    }
    assert!(fixture.make_room().is_empty());
    assert_eq!(fixture.store.parts().spilled_bytes(), spilled_bytes - 40 * 7 * MIB / 32);
    assert_eq!([0, 1].map(|index| fixture.store.parts().find(attempt(60), index).is_some()), [true, false]);
}

#[test]
fn a_dead_workers_replicas_pass_to_its_driver_and_last_until_its_job_ends() {
    let mut fixture = Fixture::with_parts(0, Role::Primary, node(1));
    let (worker, job) = (OwnerId::worker(node(1), 1), JobId { driver: driver() });
    let attempt_id = AttemptId { record: RecordId { owner: worker, ..attempt(0).record }, ..attempt(0) };
    fixture.store.note_job_of(&mut fixture.ctx, attempt_id, Some(job));
    fixture.insert(attempt_id, Role::Primary);
    let Fixture { ctx, cluster, store } = &mut fixture;
    cluster.mark_dead(ctx, worker.into());
    store.on_process_died(ctx, worker);
    assert_eq!((store.parts().count(), store.responsible_for(ctx, attempt_id)), (1, driver()));
    store.end_job(job);
    assert!(store.parts().is_empty());
}

#[test]
fn an_answer_to_a_replica_report_spares_a_part_that_was_stored_after_the_report() {
    let mut fixture = Fixture::with_parts(1, Role::Primary, node(1));
    let reported_up_to = fixture.store.parts().last_id();
    fixture.insert(attempt(1), Role::Primary);
    fixture.store.remove_orphans(reported_up_to, &[attempt(0), attempt(1)]);
    assert_eq!([0, 1].map(|serial| fixture.store.parts().of(attempt(serial)).len()), [0, 1]);
}

fn has_asked_for_room(ctx: &mut Context) -> bool {
    sent_to_owners(ctx).iter().any(|(_, it)| matches!(it, NodeToOwner::DiskFull { .. }))
}

#[test]
fn replicas_wait_out_a_passing_shortage_and_only_a_lasting_one_costs_lineage_or_spare_replicas() {
    let (mut fixture, _) = Fixture::loading_from_disk();
    wait(&mut fixture.ctx, TICK);
    fixture.store.add_lineage_keeper(&mut fixture.ctx, driver());
    for serial in 41..52 {
        fixture.store.on_no_room_anywhere(&mut fixture.ctx, attempt(serial));
        fixture.insert(attempt(serial), Role::Primary);
    }
    let costs_protection = |_: &u32| {
        let (spills, loads) = fixture.make_room().into_iter().partition(|(_, job)| job.is_write());
        fixture.finish(spills, Err(IoError::Full));
        fixture.finish(loads, Ok(Bytes::new()));
        let loads = fixture.make_room();
        fixture.finish(loads, Ok(Bytes::new()));
        wait(&mut fixture.ctx, TICK);
        assert!(!fixture.store.parts().of(attempt(51)).is_empty());
        let is_lasting = |(_, it): &(_, NodeToOwner)| matches!(it, NodeToOwner::DiskFull { is_lasting: true, .. });
        sent_to_owners(&mut fixture.ctx).iter().any(is_lasting)
            || fixture.events().iter().any(|it| matches!(it, StoreEvent::RoomNeeded))
    };
    assert_eq!((0..100).find(costs_protection).map(|ticks| TICK * ticks), Some(SHORTAGE_LASTS_AFTER));
}

#[test]
fn a_replica_in_need_waits_for_a_slow_disk_to_answer_but_not_for_a_hung_one() {
    for is_hung in [false, true] {
        let (mut fixture, _) = Fixture::loading_from_disk();
        let (mut reads, mut refused) = (Vec::new(), 0);
        wait(&mut fixture.ctx, TICK);
        fixture.store.add_lineage_keeper(&mut fixture.ctx, driver());
        for serial in 41..52 {
            fixture.store.on_no_room_anywhere(&mut fixture.ctx, attempt(serial));
            fixture.insert(attempt(serial), Role::Primary);
        }
        // The disk is full. Returns whether the keepers were asked for room.
        let mut step = |fixture: &mut Fixture, reads: &mut Vec<_>| {
            let (spills, loads) = fixture.make_room().into_iter().partition(|(_, job)| job.is_write());
            reads.extend::<Vec<_>>(loads);
            fixture.finish(spills, Err(IoError::Full));
            reads.extend(fixture.make_room());
            wait(&mut fixture.ctx, TICK);
            refused += usize::from(fixture.store.parts().of(attempt(51)).is_empty());
            fixture.events();
            has_asked_for_room(&mut fixture.ctx)
        };
        let until = fixture.ctx.now() + if is_hung { 2 * DISK_UNUSABLE_AFTER } else { DISK_UNUSABLE_AFTER - 2 * TICK };
        while fixture.ctx.now() < until {
            assert!(!step(&mut fixture, &mut reads));
        }
        fixture.finish(std::mem::take(&mut reads), Ok(Bytes::new()));
        assert_eq!((step(&mut fixture, &mut reads), refused > 0), (!is_hung, is_hung));
    }
}

/// The replicas are offered again whenever the store has called its disk stalled, as their commits would do.
#[test]
fn a_disk_is_called_full_only_once_it_has_answered_a_read_and_costs_no_lineage_if_that_fails() {
    for (seconds, fails) in [4, 18, 25, 60].into_iter().flat_map(|seconds| [(seconds, false), (seconds, true)]) {
        let (mut fixture, _) = Fixture::loading_from_disk();
        wait(&mut fixture.ctx, TICK);
        fixture.store.add_lineage_keeper(&mut fixture.ctx, driver());
        let mut offers = Vec::from_iter((41..52).map(|serial| (fixture.ctx.now(), attempt(serial))));
        let (mut reads, mut is_called_full) = (Vec::new(), false);
        // The disk is full. Returns whether the keepers were asked for room.
        let mut step = |fixture: &mut Fixture, reads: &mut Vec<_>| {
            let now = fixture.ctx.now();
            for (_, attempt_id) in offers.extract_if(.., |(at, _)| *at <= now) {
                fixture.store.on_no_room_anywhere(&mut fixture.ctx, attempt_id);
                fixture.insert(attempt_id, Role::Primary);
            }
            let (spills, loads) = fixture.make_room().into_iter().partition(|(_, job)| job.is_write());
            reads.extend::<Vec<_>>(loads);
            fixture.finish(spills, Err(IoError::Full));
            reads.extend(fixture.make_room());
            wait(&mut fixture.ctx, TICK);
            let events = fixture.events();
            for event in &events {
                if let &StoreEvent::AdmissionDecided { reply_to: ReplyTo::Commit(attempt_id), admission } = event {
                    is_called_full |= admission == Admission::Full;
                    offers.extend((admission == Admission::Stalled).then_some((now + TICK, attempt_id)));
                }
            }
            has_asked_for_room(&mut fixture.ctx)
        };
        let until = fixture.ctx.now() + Duration::from_secs(seconds);
        while fixture.ctx.now() < until {
            assert!(!step(&mut fixture, &mut reads));
        }
        fixture.finish(std::mem::take(&mut reads), if fails { Err(IoError::Transient) } else { Ok(Bytes::new()) });
        let was_asked = (0..if fails { 20 } else { 1 }).any(|_| step(&mut fixture, &mut reads));
        assert_eq!((was_asked, is_called_full), (!fails, fails), "reads took {seconds} s");
    }
}

/// A node with 8 MiB of memory for its replicas and their metadata, and a disk that works at once.
struct SmallParts {
    fixture: Fixture,
    files: crate::Map<FileId, Bytes>,
    refused: usize,
}

impl SmallParts {
    fn value(serial: u64) -> Bytes {
        serial.to_le_bytes().repeat(40).into()
    }

    fn with(count: u64) -> Self {
        let mut fixture = Fixture::with_parts(0, Role::Primary, node(1));
        let member = Member { store_bytes: 4 * MIB, ..(**fixture.ctx.member()).clone() };
        fixture.ctx = Context::new(member.into(), 0, fixture.ctx.now());
        fixture.ctx.memory.on_sample(fixture.ctx.now(), 16 * MIB, 16 * MIB);
        let mut this = Self { fixture, files: crate::Map::default(), refused: 0 };
        for serial in 0..count {
            let (Fixture { ctx, store, .. }, attempt_id) = (&mut this.fixture, attempt(serial));
            let (stripe, segment) = (StripeId { attempt_id, indices: 0..1 }, Segment::single(Self::value(serial)));
            store.insert(ctx, stripe, segment, Role::Primary, ReplyTo::Commit(attempt_id));
            if serial % 500 == 499 {
                this.settle();
            }
        }
        this
    }

    fn read(&self, extent: &Extent) -> Bytes {
        match extent {
            Extent::Memory(bytes) => bytes.clone(),
            Extent::Disk { file, range } => self.files[file].slice(range.start as usize..range.end as usize),
        }
    }

    fn settle(&mut self) {
        while self.fixture.store.needs_to_make_room() {
            let Fixture { ctx, cluster, store } = &mut self.fixture;
            store.make_room(ctx, cluster.peers());
            store.settle_credit(ctx);
            store.start_loads(ctx);
            for effect in effects(ctx) {
                let (id, results) = match effect {
                    Effect::Io { id, job: IoJob::Spill { file, extents, .. } } => {
                        self.files.insert(file, extents.iter().flat_map(|it| self.read(it)).collect());
                        (id, vec![Ok(Bytes::new())])
                    }
                    Effect::Io { id, job: IoJob::Load(extents, _) } => {
                        (id, extents.iter().map(|it| Ok(self.read(it))).collect())
                    }
                    Effect::Delete(file) => {
                        self.files.remove(&file);
                        continue;
                    }
                    _ => continue,
                };
                self.fixture.store.on_io_done(&mut self.fixture.ctx, id, results);
            }
            self.refused += self.fixture.decisions().1;
        }
    }

    fn has(&self, serial: u64) -> bool {
        self.fixture.store.parts().find(attempt(serial), 0).is_some_and(|it| self.read(&it) == Self::value(serial))
    }
}

#[test]
fn small_parts_share_files_and_give_way_to_their_metadata_until_that_is_full() {
    let node = SmallParts::with(90_000);
    node.fixture.store.check_invariants();
    let (parts, kept) = (node.fixture.store.parts(), 90_000 - node.refused);
    assert!((70_000..85_000).contains(&kept), "{kept}");
    assert_eq!((0..90_000).filter(|&serial| node.has(serial)).count(), kept);
    assert!(parts.memory_bytes() + parts.overhead_in_memory() + parts.metadata_bytes() <= 8 * MIB);
    assert!(node.files.len() < kept / 100, "{}", node.files.len());
}

#[test]
fn a_few_survivors_do_not_keep_their_shared_files() {
    let mut node = SmallParts::with(40_000);
    (0..40_000).filter(|serial| serial % 10 != 0).for_each(|serial| node.fixture.store.remove(attempt(serial)));
    assert!(!node.files.is_empty());
    for _ in 0..20 {
        wait(&mut node.fixture.ctx, TICK);
        node.fixture.store.tick(&mut node.fixture.ctx, node.fixture.cluster.peers());
        node.settle();
    }
    node.fixture.store.check_invariants();
    assert!(node.files.values().map(Bytes::len).sum::<usize>() <= 2 * 4000 * 320);
    assert!((0..40_000).step_by(10).all(|serial| node.has(serial)));
}
