//! What the latest life of a subject means for a new submission, and for a node that stands by.

use super::facts::{Facts, LatestLife, Outcome, Subject, Submitter};
use super::messages::Refusal;
use super::roster::Roster;
use super::round::Round;
use crate::protocol::ids::JobId;
use crate::protocol::member::MemberStatus;

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub subject: Subject,
    pub job: JobId,
    pub submitter: Submitter,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A subject is new if it was made up for this submission, so that no absent node can know of it.
    Submit {
        retries: u32,
        is_subject_new: bool,
    },
    Retry,
}

/// What a node that stands by for a job must do now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Wait,
    Claim,
    Retire,
}

pub(super) enum Ruling {
    /// If the latest life's node is gone and it has no outcome, its command must first be given time to end.
    Start {
        follows_orphan: bool,
    },
    /// The latest life has succeeded, but the voters may not have agreed on that yet.
    Settle,
    Attach,
    Refuse(Refusal),
}

pub(super) fn duty(subject: Subject, job: JobId, facts: &Facts, roster: &Roster) -> Duty {
    let has_retry = |it: &&LatestLife| it.job == job && it.retries_left > 0 && !facts.is_life_stopped(it);
    match facts.latest(subject).filter(has_retry).map(|latest| (latest.outcome, latest.node())) {
        Some((None, node)) if roster.is_running(node) => Duty::Wait,
        Some((None | Some(Outcome::Lost), _)) => Duty::Claim,
        _ => Duty::Retire,
    }
}

/// Rules on what the round has found. Returns `None` if that takes more answers.
pub(super) fn rule(
    request: &Request,
    round: &Round,
    is_complete: bool,
    facts: &Facts,
    roster: &Roster,
) -> Option<Ruling> {
    let latest = facts.latest(request.subject);
    let is_own = latest.is_some_and(|latest| latest.life == round.life());
    let earlier = latest.filter(|_| !is_own);
    let may_be_known_to_absent = match request.purpose {
        Purpose::Retry if is_own || duty(request.subject, request.job, facts, roster) == Duty::Claim => false,
        Purpose::Retry => return Some(Ruling::Refuse(Refusal::Needless)),
        Purpose::Submit { is_subject_new, .. } => !is_subject_new,
    };
    let rival = earlier.filter(|_| request.purpose != Purpose::Retry);
    if let Some(ruling) = rival.and_then(|rival| rule_without_vote(rival, round, facts)) {
        return Some(ruling);
    }
    is_complete.then_some(())?;
    if let Some(absence) = round.answers().find_map(|it| it.absence.clone()).filter(|_| may_be_known_to_absent) {
        return Some(Ruling::Refuse(Refusal::Absent(absence)));
    }
    let unended = earlier.filter(|earlier| earlier.outcome.is_none());
    if let Some(rival) = rival.and(unended).filter(|rival| !facts.is_life_stopped(rival)) {
        match roster.status(rival.node()) {
            Some(MemberStatus::Dead) => {}
            None if facts.has_left(rival.node()) => {}
            Some(status) if status.is_running() => return Some(Ruling::Refuse(Refusal::NoAnswer)),
            _ => return Some(Ruling::Refuse(Refusal::Unheard(rival.job))),
        }
    }
    Some(if !has_quorum(request, round, roster) {
        Ruling::Refuse(Refusal::NoMajority)
    } else if rival.is_some_and(|rival| rival.outcome == Some(Outcome::Succeeded)) {
        Ruling::Settle
    } else {
        let is_gone = |life: &LatestLife| matches!(roster.status(life.node()), None | Some(MemberStatus::Dead));
        Ruling::Start { follows_orphan: unended.is_some_and(is_gone) }
    })
}

/// Nobody else can claim a new subject, so its first life needs only as many voters as its lease does.
pub(super) fn has_quorum(request: &Request, round: &Round, roster: &Roster) -> bool {
    match request.purpose {
        Purpose::Submit { is_subject_new: true, .. } => round.lease(roster).is_some(),
        _ => round.has_majority(roster),
    }
}

/// These rulings start nothing, so they need no majority.
fn rule_without_vote(rival: &LatestLife, round: &Round, facts: &Facts) -> Option<Ruling> {
    let is_running = round.answers().any(|answer| answer.runs_it);
    let has_standby = rival.retries_left > 0 && round.answers().any(|answer| answer.stands_by);
    match rival.outcome {
        Some(Outcome::Succeeded) if rival.submitter.is_none() => Some(Ruling::Refuse(Refusal::SucceededLongAgo)),
        Some(Outcome::Succeeded) => rival.is_settled.then_some(Ruling::Attach),
        Some(Outcome::Failed | Outcome::Stopped) => None,
        None if facts.is_life_stopped(rival) => is_running.then_some(Ruling::Refuse(Refusal::StillStopping(rival.job))),
        None => (is_running || has_standby).then_some(Ruling::Attach),
        Some(Outcome::Lost) => (has_standby && !facts.is_life_stopped(rival)).then_some(Ruling::Attach),
    }
}
