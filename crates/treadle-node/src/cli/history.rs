//! Reads the job history for a command.
//!
//! A command asks every running node and not only the replicas, as `treadle jobs` does for running jobs. Its answer is
//! therefore complete even just after a restart, before the records have reached the new replicas.

use treadle_core::job_history::{JobState, Query};
use treadle_core::job_starts::LatestLife;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::member::{Member, MemberState, MemberStatus};
use treadle_node::daemon::admin::Gap;
use treadle_node::job_view::JobView;

use super::cluster::{Admin, ClusterOptions, Directory, in_parallel};
use super::{Error, count_nodes};

/// When the membership must be read again, this many of the known nodes are asked for it at once.
const NODES_ASKED_FOR_MEMBERSHIP: usize = 8;

#[derive(Clone, Debug)]
pub struct History {
    first_address: String,
    directory: Directory,
    membership: Vec<MemberState>,
    /// The place in `membership` at which the next search for an answering node begins.
    next_to_ask: usize,
}

impl History {
    pub fn connect(cluster: &ClusterOptions) -> Result<Self, Error> {
        let membership = cluster.connect_to_cluster()?.membership()?;
        Ok(Self { first_address: cluster.address.clone(), directory: cluster.directory()?, membership, next_to_ask: 0 })
    }

    /// Does what [`Self::connect_to`] does, and also tries `--address`, which may be a tunnel to the node.
    pub fn reconnect_to(&self, node: NodeId) -> Option<Admin> {
        let through_first = || self.directory.reconnect(&self.first_address).filter(|it| it.member().id == node);
        self.connect_to(node).or_else(through_first)
    }

    pub fn reconnect_to_any(&self) -> Option<Admin> {
        self.directory
            .reconnect(&self.first_address)
            .or_else(|| self.running().find_map(|it| self.directory.connect_to(it)))
    }

    pub fn membership(&self) -> &[MemberState] {
        &self.membership
    }

    pub fn connect_to(&self, node: NodeId) -> Option<Admin> {
        self.directory.connect_to(self.running().find(|member| member.id == node)?)
    }

    /// Lists every job that the history has, without output and without the tasks' failures.
    pub fn all_jobs(&self) -> Vec<JobView> {
        let (jobs, answers) = self.ask(Query::Latest(usize::MAX), |_| true);
        let living = self.membership.iter().filter(|state| state.status != MemberStatus::Dead).count();
        warn_of_silence(living.saturating_sub(answers.len()));
        if let unread @ 1.. = answers.iter().filter(|&&gap| gap == Some(Gap::UnreadDisk)).count() {
            let nodes = count_nodes(unread);
            tell!(
                "warning: jobs may be missing, because {nodes} could not yet read the history's disk. See `treadle logs`"
            );
        }
        if answers.contains(&Some(Gap::DamagedFile)) {
            tell!(
                "warning: jobs may be missing, because a file of the history is damaged. `treadle logs` names it. \
                 Restore a backup if need be, and then delete that file"
            );
        }
        jobs
    }

    /// Finds a job by its id, by the id of one of its drivers, by its `--id`, or by its name. A name means the job of that name that is
    /// running, or else the one that started last.
    pub fn find(&self, id_or_name: &str) -> Result<JobView, Error> {
        let jobs = self.all_jobs();
        let named = || jobs.iter().filter(|job| job.name == id_or_name);
        let running: Vec<&JobView> = named().filter(|job| job.outcome == JobState::Running).collect();
        let job = match self.with_id(&jobs, id_or_name) {
            Some(job) => Some(job),
            None if self.latest_life_of(id_or_name).is_some() => None,
            None if running.len() > 1 => {
                return Err(Error::SeveralJobs { name: id_or_name.into(), count: running.len() });
            }
            None => running.first().copied().or_else(|| named().next_back()),
        };
        job.and_then(|job| self.ask(Query::Job(job.id), |_| true).0.pop()).ok_or(Error::NoSuchJob(id_or_name.into()))
    }

    /// Returns the job that has this id of Treadle's, or else the last that had it as its `--id`. A node may keep the record of
    /// an earlier such job for longer than the history keeps that of the last.
    pub fn with_id<'j>(&self, jobs: &'j [JobView], id: &str) -> Option<&'j JobView> {
        let with_own_id = |own: JobId| jobs.iter().find(|job| job.ids().any(|its| its == own));
        JobId::parse(id).and_then(with_own_id).or_else(|| {
            let last = jobs.iter().rfind(|job| job.submission_id.as_deref() == Some(id))?;
            match self.latest_life_of(id) {
                Some(latest) if last.outcome != JobState::Running => {
                    with_own_id(latest.job).or_else(|| with_own_id(latest.life))
                }
                _ => Some(last),
            }
        })
    }

    pub fn latest_life_of(&self, id: &str) -> Option<LatestLife> {
        self.reconnect_to_any()?.latest_life_of(id)
    }

    /// Reads a job again, from its own node if that node is still running the job, and otherwise from all nodes.
    /// Returns `None` if no node that answers has a record of the job.
    pub fn reread(&mut self, job: JobId, node: NodeId) -> Option<JobView> {
        let from_its_node = self.ask(Query::Job(job), |member| member.id == node).0.pop();
        from_its_node
            .filter(|job| job.outcome == JobState::Running && job.node == node)
            .or_else(|| self.reread_everywhere(job))
    }

    pub fn reread_everywhere(&mut self, job: JobId) -> Option<JobView> {
        self.reread_membership();
        self.ask(Query::Job(job), |_| true).0.pop()
    }

    /// Replaces the membership with that of another node, since the node that gave it may be gone. A node that is cut
    /// off believes that most others are silent, so the answer with the most running nodes is taken.
    fn reread_membership(&mut self) {
        let known: Vec<_> = self.membership.iter().filter(|state| state.status != MemberStatus::Dead).collect();
        let first = self.next_to_ask % known.len().max(1);
        let asked: Vec<_> =
            known.iter().cycle().skip(first).take(NODES_ASKED_FOR_MEMBERSHIP.min(known.len())).collect();
        let answers =
            in_parallel(&asked, |state| self.directory.connect_to_address_of(&state.member)?.membership().ok());
        let running = |membership: &Vec<MemberState>| membership.iter().filter(|it| it.status.is_running()).count();
        let from_first_address = || self.directory.reconnect(&self.first_address)?.membership().ok();
        match answers.into_iter().flatten().max_by_key(running).or_else(from_first_address) {
            Some(membership) => self.membership = membership,
            None => self.next_to_ask = first + NODES_ASKED_FOR_MEMBERSHIP,
        }
    }

    /// Returns the jobs that the selected nodes know of, and for each node that answered, why it may lack some.
    fn ask(&self, query: Query, is_asked: impl Fn(&Member) -> bool) -> (Vec<JobView>, Vec<Option<Gap>>) {
        let asked: Vec<&Member> = self.running().filter(|member| is_asked(member)).collect();
        let mut answers = in_parallel(&asked, |member| self.directory.connect_to(member)?.job_records(query).ok());
        let members = self.membership.iter().filter(|state| state.status < MemberStatus::Expired).count();
        let mut have_all_answered = answers.iter().flatten().count() == members;
        // Through a tunnel, no node answers at the address that it advertises.
        if answers.iter().all(Option::is_none) && asked.len() == self.running().count() {
            let first = self.directory.reconnect(&self.first_address);
            answers.push(first.and_then(|mut node| node.job_records_of_replicas(query).ok()));
            have_all_answered = answers.iter().flatten().any(|answer| answer.has_all_standbys);
        }
        let records = answers.iter_mut().flatten().flat_map(|answer| answer.records.drain(..));
        let mut jobs = JobView::list(records, &self.membership);
        // Standbys keep a command only in memory, so its retries end with the last of them.
        for job in jobs.iter_mut().filter(|job| have_all_answered && job.awaits_next_life()) {
            let has_standby = answers.iter().flatten().any(|answer| answer.standing_by.contains(&job.id));
            if !has_standby && self.running().all(|member| member.id != job.node) {
                job.retries_left = 0;
            }
        }
        (jobs, answers.iter().flatten().map(|answer| answer.gap).collect())
    }

    fn running(&self) -> impl Iterator<Item = &Member> {
        self.membership.iter().filter(|state| state.status.is_running()).map(|state| &*state.member)
    }
}

pub fn warn_of_silence(nodes: usize) {
    if nodes > 0 {
        tell!("warning: {} did not answer, and may have more. `treadle status` says which", count_nodes(nodes));
    }
}
