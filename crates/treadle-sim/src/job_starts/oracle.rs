//! What has really happened to the commands, and the promises about that.

use treadle_core::Map;
use treadle_core::job_starts::{LatestLife, Outcome, Subject};
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_core::protocol::time::Time;

/// How often each thing happened, so that a test can tell that its seeds reach them all.
#[derive(Clone, Copy, Debug, Default)]
pub struct StartStats {
    pub lives: usize,
    pub retries: usize,
    pub replaced: usize,
    pub resumed: usize,
    pub permits_revoked: usize,
    pub refused_for_absence: usize,
    pub needed_forgetting: usize,
}

#[derive(Debug, Default)]
pub struct Oracle {
    lives: Map<JobId, Life>,
    /// The life of each subject that began last.
    last: Map<Subject, JobId>,
    /// The outcomes that clients have been told, by job.
    reported: Map<JobId, (Subject, Outcome)>,
    /// Each worker's life, and the end of its permit.
    permits: Map<OwnerId, (JobId, Time)>,
    pub stats: StartStats,
}

#[derive(Debug)]
struct Life {
    subject: Subject,
    job: JobId,
    may_run_until: Time,
    outcome: Option<Outcome>,
}

impl Oracle {
    pub fn on_begun(&mut self, now: Time, own: &LatestLife, until: Time) {
        let LatestLife { subject, job, life, number, .. } = *own;
        assert!(!self.has_succeeded(subject), "{subject:?} began again after it had succeeded");
        assert!(!self.reported.contains_key(&job), "job {job} began again after it had ended");
        assert!(
            self.lives.values().filter(|it| it.job == job).count() < number as usize,
            "{job} has two lives {number}"
        );
        for (worker, (earlier, until)) in &self.permits {
            assert!(self.lives[earlier].subject != subject || *until <= now, "{life} began beside {worker:?}");
        }
        self.lives.insert(life, Life { subject, job, may_run_until: until, outcome: None });
        self.last.insert(subject, life);
        self.stats.lives += 1;
        self.stats.retries += usize::from(number > 1);
        self.on_extended(now, life, until);
    }

    pub fn on_extended(&mut self, now: Time, life: JobId, until: Time) {
        self.stats.resumed += usize::from(self.lives[&life].may_run_until < now && now < until);
        self.lives.entry(life).and_modify(|life| life.may_run_until = until);
        if now < until {
            assert_eq!(self.last[&self.lives[&life].subject], life, "a life went on after a later one had begun");
            let mut others =
                self.lives.iter().filter(|(id, it)| **id != life && it.subject == self.lives[&life].subject);
            assert!(others.all(|(_, it)| it.may_run_until <= now), "{life} runs beside another life");
        }
    }

    pub fn on_permit(&mut self, now: Time, worker: OwnerId, life: JobId, until: Time) {
        assert!(
            until <= now || self.last[&self.lives[&life].subject] == life,
            "{worker:?} ran after a later life began"
        );
        let earlier = self.permits.insert(worker, (life, until));
        self.stats.permits_revoked += usize::from(until <= now && earlier.is_some_and(|(_, until)| now < until));
    }

    pub fn on_worker_ended(&mut self, worker: OwnerId) {
        self.permits.remove(&worker);
    }

    /// Says that the life has no process left from this time on.
    pub fn on_exited(&mut self, at: Time, life: JobId, outcome: Outcome) {
        let life = self.lives.get_mut(&life).expect("it has begun");
        (life.may_run_until, life.outcome) = (life.may_run_until.min(at), life.outcome.or(Some(outcome)));
    }

    pub fn on_reported(&mut self, life: JobId, outcome: Outcome) {
        let Life { subject, job, outcome: true_outcome, .. } = self.lives[&life];
        assert_eq!(true_outcome, Some(outcome), "{life} was reported with an outcome that it did not have");
        if outcome == Outcome::Succeeded {
            assert_eq!(self.last[&subject], life, "a life's success was reported although a later one had begun");
        }
        self.reported.insert(job, (subject, outcome));
    }

    pub fn has_succeeded(&self, subject: Subject) -> bool {
        self.reported.values().any(|&reported| reported == (subject, Outcome::Succeeded))
    }
}
