//! Keeps a command from doing harm once another has taken its place, as a later life or as a later job with its `--id`.
//!
//! A command has *tenure* for a few seconds after the history's replicas last said that nothing has replaced it. Nothing can
//! replace it in that time, since its node must first be given up on. It begins only with tenure, and whatever ends it, it gets
//! SIGTERM only with tenure. Otherwise it is killed, as a handler might clear up what its successor has written.
//!
//! A command never ends because of silence alone, since nobody may be left to replace it.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use treadle_core::job_history::{JobRecord, JobState, Life, choose_replicas};
use treadle_core::node::Event;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{MemberState, MemberStatus};
use treadle_core::protocol::time::Time;
use treadle_core::{Map, Set};

use super::Context;
use super::census::{self, FRESH_FOR, Sighting, Subject, latest_lives};

const RENEW_EVERY: Duration = Duration::from_millis(500);

/// A command that has an id or retries, and whose record the replicas have been sent.
pub struct Tenure {
    context: Arc<Context>,
    subject: Subject,
    job: JobId,
    /// See [`JobRecord::rank_among_lives`].
    rank: (u32, JobId),
    /// The nodes that have been running at some time since the command was started. No other knows of the command.
    witnesses: Set<NodeId>,
    has_retries: bool,
}

struct Word {
    holds_until: Time,
    membership: Vec<MemberState>,
    sightings: Map<NodeId, Sighting>,
}

impl Tenure {
    pub fn new(context: &Arc<Context>, subject: Subject, id: JobId, life: Option<Life>) -> Self {
        let (job, number) = life.map_or((id, 0), |life| (life.job, life.number));
        Self {
            context: context.clone(),
            subject,
            job,
            rank: (number, id),
            witnesses: Set::default(),
            has_retries: life.is_some(),
        }
    }

    /// Ends the job's earlier lives, and returns the end of the first tenure. Returns `None` if the command must not begin,
    /// because another was started while this node was paused after its census.
    pub async fn begin(&mut self) -> Option<Time> {
        let Word { holds_until, sightings, .. } = self.fresh_word().await?;
        let is_running = |record: &JobRecord| sightings.values().any(|it| it.running.contains(&record.id));
        let has_the_id = |it: &&JobRecord| it.state == JobState::Succeeded || (!it.state.is_final() && is_running(it));
        let records = sightings.values().flat_map(|sighting| &sighting.records);
        let mut lives = Set::from_iter(records.filter(|it| it.job() == self.job).map(JobRecord::rank_among_lives));
        lives.remove(&self.rank);
        if lives.iter().any(|&(number, _)| number >= self.rank.0)
            || latest_lives(&sightings).values().filter(|it| it.job() != self.job).any(has_the_id)
        {
            return None;
        }
        for (_, earlier) in lives {
            self.context.inbox.send(Event::CommandReplaced(earlier)).await;
        }
        Some(holds_until)
    }

    /// Extends the tenure for as long as it can. Kills the command if the history has a later life.
    pub async fn keep(mut self, ends_at: watch::Sender<Time>) -> Option<()> {
        loop {
            sleep(RENEW_EVERY).await;
            let word = self.fresh_word().await?;
            let mut others = latest_lives(&word.sightings);
            let own = others.remove(&self.job)?;
            if own.rank_among_lives() > self.rank {
                self.context.jobs.submitted.supersede(self.rank.1);
                return Some(());
            }
            let is_successor = |other: &&JobRecord| other.started_at > own.started_at && other.state != JobState::Lost;
            // After a pause, this node cannot know for how long the others have missed it.
            let is_unbroken = treadle_net::now() < *ends_at.borrow();
            let is_safe = self.is_in_touch(&word) || (is_unbroken && self.holds_its_id_with_half(&word));
            if is_safe && !others.values().any(is_successor) {
                ends_at.send_replace(word.holds_until);
            }
        }
    }

    async fn fresh_word(&mut self) -> Option<Word> {
        let me = self.context.member.id;
        loop {
            let (holds_until, membership) = (treadle_net::now() + FRESH_FOR, self.context.inbox.membership().await?);
            self.witnesses.extend(membership.iter().filter(|it| it.status.is_running()).map(|it| it.member.id));
            let asked = Set::from_iter(choose_replicas(&membership).iter().map(|it| it.id).chain([me]));
            let sightings = census::ask(&self.context, asked, &self.subject, Some(me)).await;
            if treadle_net::now() < holds_until {
                return Some(Word { holds_until, membership, sightings });
            }
        }
    }

    /// Half of the nodes can start a next life, but it takes more than half to start an id again, until the rest have expired.
    fn holds_its_id_with_half(&self, Word { membership, sightings, .. }: &Word) -> bool {
        let count = |is_meant: fn(MemberStatus) -> bool| membership.iter().filter(|it| is_meant(it.status)).count();
        let on_this_side = if sightings.len() > 1 { count(MemberStatus::is_running) } else { 1 };
        !self.has_retries
            && sightings.values().all(|sighting| sighting.hears_suspect)
            && count(|status| status == MemberStatus::Expired) == 0
            && 2 * on_this_side >= count(|status| status <= MemberStatus::Silent)
    }

    /// Whether the replicas count on this node, and the nodes that it cannot reach are too few to start anything.
    fn is_in_touch(&self, Word { membership, sightings, .. }: &Word) -> bool {
        let me = self.context.member.id;
        let may_be_cut_off = |it: &&MemberState| matches!(it.status, MemberStatus::Silent | MemberStatus::Expired);
        let unheard = membership.iter().filter(may_be_cut_off).filter(|it| self.witnesses.contains(&it.member.id));
        (sightings.len() > 1 || choose_replicas(membership).iter().all(|replica| replica.id == me))
            && sightings.values().all(|sighting| sighting.hears_suspect)
            && unheard.count() < membership.iter().filter(|it| it.status.is_running()).count()
    }
}
