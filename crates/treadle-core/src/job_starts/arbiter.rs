//! One node's part in all of it. A call only changes state, and `poll` then returns what the daemon must do.

use std::mem;

use serde::{Deserialize, Serialize};

use super::claim::Claim;
use super::facts::{Fact, Facts, LatestLife, Outcome, Presence, Subject};
use super::greeting::{Applicant, Usher};
use super::lease::Lease;
use super::messages::{Absence, Answer, Effect, Introduction, Message, News, Question, Tag};
use super::permits::Permits;
use super::roster::Roster;
use super::rules::{self, Duty, Request};
use super::spreading::Spreading;
use super::voter::Voter;
use crate::protocol::ids::{JobId, NodeId, OwnerId};
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;
use crate::{Map, Set};

/// In a cluster of up to this many, every node can afford to keep watch on every other.
const FEW: usize = 16;

/// What a node takes over from the one through which it joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    facts: Vec<Fact>,
    members: Vec<NodeId>,
    is_behind: bool,
}

#[derive(Debug)]
pub struct Arbiter {
    applicant: Applicant,
    usher: Usher,
    permits: Permits,
    few: usize,
    /// Partners, ushers and the relays that lead to them change with each newcomer, so what no job needs waits for a crowd to arrive.
    waits_for_crowd: bool,
    has_disk: bool,
    has_read_disk: bool,
    was_briefed: bool,
    /// The disk has the facts up to this serial.
    saved: u64,
    facts: Facts,
    roster: Roster,
    voter: Voter,
    spreading: Spreading,
    claims: Map<JobId, Claim>,
    leases: Map<JobId, Lease>,
    /// The claims and the leases that may be able to go on.
    woken: Set<JobId>,
    /// The jobs that this node would start again.
    standing_by: Set<JobId>,
    unsaved_answers: Vec<UnsavedAnswer>,
    rng: fastrand::Rng,
    effects: Vec<Effect>,
}

#[derive(Debug)]
struct UnsavedAnswer {
    to: NodeId,
    message: Message,
    serial: u64,
    /// When it is sent although the disk is not ready.
    due_at: Option<Time>,
}

impl Arbiter {
    pub fn new(me: NodeId, address: String, has_disk: bool) -> Self {
        let (voter, spreading, claims, leases, woken, standing_by, unsaved_answers, effects) = Default::default();
        Self {
            applicant: Applicant::new(address),
            usher: Usher::default(),
            permits: Permits::default(),
            few: FEW,
            waits_for_crowd: false,
            has_disk,
            has_read_disk: !has_disk,
            was_briefed: false,
            saved: if has_disk { 0 } else { u64::MAX },
            facts: Facts::new(),
            roster: Roster::new(me),
            voter,
            spreading,
            claims,
            leases,
            woken,
            standing_by,
            unsaved_answers,
            rng: fastrand::Rng::with_seed(me.bits()),
            effects,
        }
    }

    /// Lets a simulation of a few nodes run the rules for many.
    pub fn as_if_among_many(self) -> Self {
        Self { few: 0, ..self }
    }

    pub fn briefing(&mut self, now: Time) -> Briefing {
        self.roster.notice_pause(now);
        if !self.has_read_disk && !self.was_briefed {
            // All that is known of the cluster's past may be on that disk, so it counts as an absent node until it is read.
            let (node, address) = (NodeId::from_bits(!self.roster.me.bits()), self.applicant.address.clone());
            self.facts.add(Fact::Node(Presence { node, turn: 0, has_left: false, has_vote: false, address }));
        }
        let (members, is_behind) = (self.roster.members().collect(), self.roster.behind_at().is_some());
        Briefing { facts: self.facts.all().cloned().collect(), members, is_behind }
    }

    pub fn take_briefing(&mut self, now: Time, briefing: Briefing) {
        self.was_briefed |= briefing.members != [self.roster.me];
        self.add_facts(briefing.facts);
        self.hear_of(now, briefing.members);
        if briefing.is_behind {
            self.roster.fall_behind(now);
        }
    }

    fn hear_of(&mut self, now: Time, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.roster.hear_of(now, node, &self.facts));
    }

    /// Whether this node is about to get its vote.
    pub fn awaits_vote(&self) -> bool {
        let has_vote = self.facts.presence(self.roster.me).is_some_and(|own| own.has_vote);
        !has_vote && self.are_votes_quick()
    }

    fn are_votes_quick(&self) -> bool {
        self.is_among_few() && self.roster.is_majority(|node| self.roster.is_running(node))
    }

    fn is_among_few(&self) -> bool {
        self.roster.members().len() <= self.few
    }

    pub fn facts(&self) -> impl Iterator<Item = &Fact> {
        self.facts.all()
    }

    pub fn add_facts(&mut self, facts: impl IntoIterator<Item = Fact>) {
        facts.into_iter().for_each(|fact| self.facts.add(fact));
    }

    /// Call this once all that the disk had has been added. Until then, this node's word that it knows nothing does not count.
    pub fn on_disk_read(&mut self) {
        self.has_read_disk = true;
    }

    pub fn on_saved(&mut self, serial: u64) {
        self.saved = self.saved.max(serial);
    }

    /// Says that nobody need wait for these nodes: they have ended and their disks have been read, or they are gone for good.
    pub fn see_off(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().filter(|&node| node != self.roster.me).for_each(|node| self.facts.see_off(node));
    }

    /// Gives the membership. Call this from when the node has joined, at least once a second, and more often while
    /// it `is_busy`.
    pub fn observe(&mut self, now: Time, members: &[MemberState]) {
        self.roster.observe(now, members, &mut self.facts);
        let must_see_off = self.roster.dead().next().is_some()
            && (!self.claims.is_empty() || self.roster.ushers().first() == Some(&self.roster.me));
        let keeps_watch = self.is_among_few() || !self.leases.is_empty() || must_see_off;
        let is_needed = self.is_among_few() || !self.leases.is_empty() || !self.claims.is_empty();
        let is_staying = self.roster.status(self.roster.me) < Some(MemberStatus::Draining);
        self.waits_for_crowd = !is_needed && is_staying && self.roster.is_crowd_arriving(now);
        self.spreading.choose_partners(now, &self.roster, keeps_watch);
        self.voter.drop_what_binds_no_more(now, &self.facts);
        self.applicant.poll(now, &mut self.facts, &mut self.roster, self.waits_for_crowd, &mut self.effects);
        // Whatever is left of the disk of an absent node at this address, this node has it. A member is not seen off in this way,
        // since it may have known more than the survivors, and its disk may be gone.
        if self.has_read_disk {
            let earlier = self.absent().filter(|it| it.address == self.applicant.address);
            self.see_off(Vec::from_iter(earlier.map(|it| it.node)));
        }
        self.woken.extend(self.claims.keys().chain(self.leases.keys()));
    }

    pub fn is_busy(&self) -> bool {
        !self.claims.is_empty() || (self.usher.is_busy() && self.are_votes_quick())
    }

    /// Lists the nodes that have joined and not left, and that have never been members of this cluster. They may have gone on after
    /// all the others had stopped.
    fn absent(&self) -> impl Iterator<Item = &Presence> {
        self.facts.present().filter(|it| self.roster.known_since(it.node).is_none())
    }

    pub fn has_absent_nodes(&self) -> bool {
        self.absent().next().is_some()
    }

    /// Lists the absent nodes, and the dead or expired ones that still count.
    pub fn awaited(&self) -> Set<NodeId> {
        let nodes = self.facts.present().map(|it| it.node).chain(self.roster.members());
        nodes.filter(|&node| matches!(self.roster.status(node), None | Some(MemberStatus::Dead))).collect()
    }

    /// `life` must be an id of this node's that is new.
    pub fn claim(&mut self, now: Time, life: JobId, request: Request) {
        self.claims.insert(life, Claim::new(now, life, request));
        self.woken.insert(life);
    }

    pub fn on_staged(&mut self, now: Time, life: JobId) {
        self.claims.entry(life).and_modify(|claim| claim.on_staged(now));
        self.woken.insert(life);
    }

    /// Call this when the life's processes have all ended, or if it will not begin. Only the first call counts.
    pub fn end(&mut self, now: Time, life: JobId, outcome: Outcome) {
        if let Some(claim) = self.claims.remove(&life) {
            claim.withdraw(&mut self.facts);
        }
        self.leases.entry(life).and_modify(|lease| lease.end(now, outcome, &mut self.facts));
        self.woken.insert(life);
    }

    /// The worker must not run until `Effect::Permit` lets it.
    pub fn add_worker(&mut self, worker: OwnerId, life: JobId) {
        self.permits.add_worker(worker, life);
    }

    pub fn remove_worker(&mut self, worker: OwnerId) {
        self.permits.remove_worker(worker);
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.roster.known_since(node).is_some()
    }

    pub fn set_standing_by(&mut self, job: JobId, is_standing_by: bool) {
        _ = if is_standing_by { self.standing_by.insert(job) } else { self.standing_by.remove(&job) };
    }

    pub fn duty(&self, subject: Subject, job: JobId) -> Duty {
        rules::duty(subject, job, &self.facts, &self.roster)
    }

    pub fn latest(&self, subject: Subject) -> Option<&LatestLife> {
        self.facts.latest(subject)
    }

    pub fn is_stopped(&self, job: JobId) -> bool {
        self.facts.is_stopped(job)
    }

    /// The disk has every fact that this node has now once `on_saved` has been given this number.
    pub fn serial(&self) -> u64 {
        self.facts.serial()
    }

    /// Whether this node's drain may end, as far as the facts about jobs go.
    pub fn may_leave(&self) -> bool {
        !self.facts.has_jobs() || self.spreading.has_handed_over(&self.facts, &self.roster)
    }

    pub fn handle(&mut self, now: Time, from: NodeId, message: Message) {
        match message {
            Message::Application(presence) => {
                self.meet(now, [presence.clone()]);
                self.usher.on_application(presence);
            }
            Message::Greeting(batch_number, applicants, digest) => {
                self.meet(now, applicants);
                self.send_once_saved(now, from, Message::Welcome(batch_number, self.introduction(now, Some(digest))));
            }
            Message::Welcome(batch_number, introduction) => {
                let had_vote = matches!(introduction.presence, Some(Fact::Node(Presence { has_vote: true, .. })));
                self.take_introduction(now, from, introduction);
                self.usher.on_welcome(from, batch_number, had_vote);
            }
            Message::Admission(turn, introduction) => {
                self.take_introduction(now, from, introduction);
                self.applicant.admitted_turn = self.applicant.admitted_turn.max(Some(turn));
                self.applicant.poll(now, &mut self.facts, &mut self.roster, self.waits_for_crowd, &mut self.effects);
            }
            Message::AskForPermit(life, asked_at) => {
                self.hear_of(now, [from]);
                let lease = self.leases.get(&life);
                if let Some((lease, time_left)) = lease.zip(lease.and_then(|it| it.permit(now, from, &self.roster))) {
                    self.effects.push(Effect::Send(from, Message::Permit(lease.own.clone(), asked_at, time_left)));
                }
            }
            Message::Permit(latest, asked_at, time_left) => {
                self.permits.on_given(latest.subject, latest.life, asked_at, time_left);
                self.facts.add(Fact::Life(latest));
            }
            Message::Ask(tag, question, digest, newcomers) => {
                self.hear_of(now, newcomers);
                self.answer(now, from, tag, question, digest)
            }
            Message::Answer(tag, mut answer) => {
                self.add_facts(mem::take(&mut answer.facts));
                self.hear_of(now, mem::take(&mut answer.members).into_iter().chain([from]));
                let of_claim = self.claims.get_mut(&tag.life).map(|claim| &mut claim.round);
                if let Some(round) = of_claim.or(self.leases.get_mut(&tag.life).map(|lease| &mut lease.round)) {
                    round.on_answer(now, from, tag, answer);
                    self.woken.insert(tag.life);
                }
            }
            Message::Settled(latest) => self.facts.add(Fact::Life(latest)),
            Message::Compare(comparison, digests) => {
                if comparison.is_draining && digests == self.facts.digests() {
                    self.roster.inherit_from(from);
                }
                let answers = Spreading::answer(now, comparison, &digests, &self.facts, &self.roster);
                self.effects.extend(answers.into_iter().map(|answer| Effect::Send(from, answer)));
            }
            Message::Differences(differences) => {
                self.spreading.on_differences(from, differences, &mut self.facts, &mut self.roster)
            }
        }
    }

    fn meet(&mut self, now: Time, applicants: impl IntoIterator<Item = Presence>) {
        for presence in applicants {
            let node = presence.node;
            self.facts.add(Fact::Node(presence));
            self.hear_of(now, [node]);
        }
    }

    fn members_unless(&self, digest: Option<u64>) -> Vec<NodeId> {
        if digest == Some(self.roster.digest()) { Vec::new() } else { self.roster.members().collect() }
    }

    fn introduction(&self, now: Time, digest: Option<u64>) -> Introduction {
        let (presence, leases) = (self.facts.presence_of(self.roster.me), self.voter.leases(now).collect());
        Introduction { presence, members: self.members_unless(digest), leases }
    }

    fn take_introduction(&mut self, now: Time, from: NodeId, introduction: Introduction) {
        introduction.leases.into_iter().for_each(|grant| self.voter.add_grant(now, grant));
        self.add_facts(introduction.presence);
        let unknown = introduction.members.into_iter().filter(|&node| !self.is_member(node));
        self.hear_of(now, Vec::from_iter(unknown.chain([from])));
    }

    fn answer(&mut self, now: Time, to: NodeId, tag: Tag, question: Question, digest: u64) {
        let (subject, is_write) = (question.subject(), matches!(question, Question::Accept(_)));
        let may_vote =
            is_write || (self.roster.has_joined() && (self.has_read_disk || matches!(subject, Subject::Job(_))));
        let agrees = may_vote && self.voter.vote(now, tag, question, &mut self.facts, &self.roster);
        let latest = self.facts.latest(subject);
        let absence = |it: &Presence| Absence { count: self.absent().count(), address: it.address.clone() };
        let answer = Answer {
            agrees,
            has_vote: self.roster.has_vote(self.roster.me),
            permits_last: self
                .voter
                .leases_of_others(now, subject, tag.life)
                .map(|it| it.time_left)
                .max()
                .unwrap_or_default(),
            promised: self.voter.promised(subject, &self.facts).map_or(0, |ballot| ballot.number()),
            facts: self.facts.about(subject).into_iter().chain(self.facts.presence_of(self.roster.me)).collect(),
            members: self.members_unless(Some(digest)),
            has_saved: false,
            runs_it: latest.and_then(|it| self.leases.get(&it.life)).is_some_and(|it| it.own.outcome.is_none()),
            stands_by: latest.is_some_and(|latest| self.standing_by.contains(&latest.job)),
            absence: (!is_write && self.roster.has_joined()).then(|| self.absent().next().map(absence)).flatten(),
        };
        if is_write {
            self.send_once_saved(now, to, Message::Answer(tag, answer));
        } else {
            self.effects.push(Effect::Send(to, Message::Answer(tag, answer)));
        }
    }

    fn send_once_saved(&mut self, now: Time, to: NodeId, message: Message) {
        // A disk that lacks the nodes to which its own gave their votes would take itself for the whole cluster after a restart.
        let gives_vote = matches!(message, Message::Welcome(..)) && self.roster.has_vote(self.roster.me);
        let (serial, due_at) = (self.facts.serial(), (!gives_vote).then_some(now + LONGEST_WAIT_FOR_HISTORY_DISK));
        self.unsaved_answers.push(UnsavedAnswer { to, message, serial, due_at });
    }

    pub fn poll(&mut self, now: Time) -> Vec<Effect> {
        let mut effects = Vec::new();
        if !self.waits_for_crowd {
            self.spreading.poll(now, &self.facts, &self.roster, &mut effects);
        }
        self.permits.ask(now, &mut self.effects);
        loop {
            let is_ready = |it: &mut UnsavedAnswer| it.serial <= self.saved || it.due_at.is_some_and(|at| now >= at);
            for mut it in self.unsaved_answers.extract_if(.., is_ready) {
                if let Message::Answer(_, answer) = &mut it.message {
                    answer.has_saved = it.serial <= self.saved;
                }
                self.effects.push(Effect::Send(it.to, it.message));
            }
            if self.roster.has_joined() {
                mem::take(&mut self.woken).into_iter().for_each(|life| self.advance(now, life));
                for Presence { node, turn, .. } in
                    self.usher.poll(now, &self.roster, self.waits_for_crowd, &mut self.effects)
                {
                    self.effects.push(Effect::Send(node, Message::Admission(turn, self.introduction(now, None))));
                }
            }
            if self.effects.is_empty() {
                break;
            }
            for effect in mem::take(&mut self.effects) {
                match effect {
                    Effect::Send(to, message) if to == self.roster.me => self.handle(now, to, message),
                    effect => effects.push(effect),
                }
            }
        }
        effects.extend(self.permits.take_changes(&self.facts));
        // An answer tells a claim that the permits of earlier lives have ended here.
        effects.sort_by_key(|effect| !matches!(effect, Effect::Permit(..)));
        let news = self.facts.take_news();
        effects.extend(
            news.iter().filter_map(|it| if let Fact::Stopped(job) = it { Some(Effect::Stop(*job)) } else { None }),
        );
        effects.extend((self.has_disk && !news.is_empty()).then(|| Effect::Save(news, self.facts.serial())));
        effects
    }

    fn advance(&mut self, now: Time, life: JobId) {
        let (subject, news) = if let Some(claim) = self.claims.get_mut(&life) {
            let news = claim.advance(now, &mut self.facts, &self.roster, &mut self.rng);
            if news.is_none() && claim.is_asking() {
                claim.round.send(now, &self.roster, &mut self.effects);
            }
            (claim.round.question.subject(), news)
        } else if let Some(lease) = self.leases.get_mut(&life) {
            let news = lease.advance(now, &mut self.facts, &mut self.roster);
            lease.round.send(now, &self.roster, &mut self.effects);
            (lease.own.subject, news)
        } else {
            return;
        };
        let Some(news) = news else { return };
        match &news {
            News::Stage { .. } | News::Extended(_) => {}
            News::Begin(own, ends_at) => {
                let lease = self.claims.remove(&life).map(|claim| Lease::new(claim.round, own.clone(), *ends_at));
                self.leases.extend(lease.map(|lease| (life, lease)));
            }
            News::Taken(_) | News::Refused(_) => self.end(now, life, Outcome::Lost),
            News::Replaced => _ = self.leases.remove(&life),
            News::Confirmed => {
                self.leases.remove(&life);
                // With this, any one node can say that the id has succeeded.
                let settled = self.facts.latest(subject).filter(|latest| latest.is_settled);
                for (latest, (node, _)) in settled.into_iter().cycle().zip(self.roster.running()) {
                    self.effects.push(Effect::Send(node, Message::Settled(latest.clone())));
                }
            }
        }
        self.effects.push(Effect::Tell(life, news));
    }
}
