//! One node's part in all of it. A call only changes state, and `poll` then returns what the daemon must do.

use std::collections::VecDeque;
use std::mem;

use serde::{Deserialize, Serialize};

use super::claim::Claim;
use super::facts::{Fact, Facts, LatestLife, Outcome, Presence, Subject};
use super::greeting::Greeting;
use super::lease::Lease;
use super::messages::{Absence, Answer, Effect, Message, News, Question, Tag};
use super::roster::Roster;
use super::rules::{self, Duty, Request};
use super::spreading::Spreading;
use super::voter::Voter;
use crate::protocol::ids::{JobId, NodeId};
use crate::protocol::member::{MemberState, MemberStatus};
use crate::protocol::time::Time;
use crate::protocol::timing::LONGEST_WAIT_FOR_HISTORY_DISK;
use crate::{Map, Set};

/// What a node takes over from the one through which it joins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    facts: Vec<Fact>,
    members: Vec<NodeId>,
    is_behind: bool,
}

#[derive(Debug)]
pub struct Arbiter {
    greeting: Greeting,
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
    unsaved_answers: VecDeque<UnsavedAnswer>,
    rng: fastrand::Rng,
    effects: Vec<Effect>,
}

#[derive(Debug)]
struct UnsavedAnswer {
    to: NodeId,
    message: Message,
    serial: u64,
    due_at: Time,
}

impl Arbiter {
    pub fn new(me: NodeId, address: String, has_disk: bool) -> Self {
        let (voter, spreading, claims, leases, woken, standing_by, unsaved_answers, effects) = Default::default();
        Self {
            greeting: Greeting::new(address),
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

    pub fn briefing(&mut self, now: Time) -> Briefing {
        self.roster.notice_pause(now);
        if !self.has_read_disk && !self.was_briefed {
            // All that is known of the cluster's past may be on that disk, so it counts as an absent node until it is read.
            let (node, address) = (NodeId::from_bits(!self.roster.me.bits()), self.greeting.address.clone());
            self.facts.add(Fact::Node(Presence { node, turn: 0, has_left: false, has_vote: false, address }));
        }
        let (members, is_behind) = (self.roster.members().collect(), self.roster.behind_at().is_some());
        Briefing { facts: self.facts.all().cloned().collect(), members, is_behind }
    }

    pub fn take_briefing(&mut self, now: Time, briefing: Briefing) {
        self.was_briefed |= briefing.members != [self.roster.me];
        self.add_facts(briefing.facts);
        self.hear_of(briefing.members);
        if briefing.is_behind {
            self.roster.fall_behind(now);
        }
    }

    fn hear_of(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.roster.hear_of(node, &self.facts));
    }

    /// Whether this node has yet to get its vote, and the nodes that could give it that are running.
    pub fn awaits_vote(&self) -> bool {
        let has_vote = self.facts.presence(self.roster.me).is_some_and(|own| own.has_vote);
        !has_vote && self.roster.is_majority(|node| self.roster.is_running(node))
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
    /// there are claims.
    pub fn observe(&mut self, now: Time, members: &[MemberState]) {
        self.roster.observe(now, members, &mut self.facts, |node| self.spreading.heard_at(node));
        self.spreading.choose_partners(now, &self.roster);
        self.voter.drop_what_binds_no_more(now, &self.facts);
        self.greeting.poll(&mut self.facts, &mut self.roster, &mut self.effects);
        // Whatever is left of the disk of an earlier node at this address, this node has it.
        if self.has_read_disk {
            let earlier = self
                .facts
                .present()
                .filter(|it| it.address == self.greeting.address && !self.roster.is_running(it.node));
            self.see_off(Vec::from_iter(earlier.map(|it| it.node)));
        }
        self.woken.extend(self.claims.keys().chain(self.leases.keys()));
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    /// Lists the nodes that have joined and not left, and that this cluster does not list. They may have gone on after all the
    /// others had stopped.
    fn absent(&self) -> impl Iterator<Item = &Presence> {
        self.facts.present().filter(|it| self.roster.status(it.node).is_none())
    }

    pub fn has_absent_nodes(&self) -> bool {
        self.absent().next().is_some()
    }

    /// Lists the absent nodes, and the dead ones that still count.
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
        !self.facts.has_jobs() || self.spreading.has_handed_over(&self.facts)
    }

    pub fn handle(&mut self, now: Time, from: NodeId, message: Message) {
        match message {
            Message::Greeting(presence) => {
                self.add_facts(presence);
                self.hear_of([from]);
                let (members, own) = (self.roster.members().collect(), self.facts.presence_of(self.roster.me));
                let welcome = Message::Welcome(members, own, self.voter.leases(now).collect());
                self.send_once_saved(now, from, welcome);
            }
            Message::Welcome(members, presence, leases) => {
                self.voter.inherit(now, leases);
                self.add_facts(presence);
                self.hear_of(members);
                self.greeting.welcomed_by.insert(from);
                self.greeting.poll(&mut self.facts, &mut self.roster, &mut self.effects);
            }
            Message::Ask(tag, question, digest) => self.answer(now, from, tag, question, digest),
            Message::Answer(tag, mut answer) => {
                self.add_facts(mem::take(&mut answer.facts));
                self.hear_of(mem::take(&mut answer.members).into_iter().chain([from]));
                let of_claim = self.claims.get_mut(&tag.life).map(|claim| &mut claim.round);
                if let Some(round) = of_claim.or(self.leases.get_mut(&tag.life).map(|lease| &mut lease.round)) {
                    round.on_answer(from, tag, answer);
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
            Message::Differences(differences) => self.spreading.on_differences(from, differences, &mut self.facts),
        }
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
            promised: self.voter.promised(subject, &self.facts).map_or(0, |ballot| ballot.number()),
            facts: self.facts.about(subject).into_iter().chain(self.facts.presence_of(self.roster.me)).collect(),
            members: if digest == self.roster.digest() { Vec::new() } else { self.roster.members().collect() },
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
        let (serial, due_at) = (self.facts.serial(), now + LONGEST_WAIT_FOR_HISTORY_DISK);
        self.unsaved_answers.push_back(UnsavedAnswer { to, message, serial, due_at });
    }

    pub fn poll(&mut self, now: Time) -> Vec<Effect> {
        let mut effects = Vec::new();
        self.spreading.poll(now, &self.facts, &self.roster, &mut effects);
        loop {
            while let Some(mut it) = self.unsaved_answers.pop_front_if(|it| it.serial <= self.saved || now >= it.due_at)
            {
                if let Message::Answer(_, answer) = &mut it.message {
                    answer.has_saved = it.serial <= self.saved;
                }
                self.effects.push(Effect::Send(it.to, it.message));
            }
            if self.roster.has_joined() {
                mem::take(&mut self.woken).into_iter().for_each(|life| self.advance(now, life));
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
