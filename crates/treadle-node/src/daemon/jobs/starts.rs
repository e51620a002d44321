//! Gives this node's [`Arbiter`] the time and the membership, and carries out what it decides.

use std::mem;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};
use treadle_core::Map;
use treadle_core::job_starts::{Arbiter, Effect, Fact, News, Outcome, Request};
use treadle_core::protocol::ids::{JobId, OwnerId};
use treadle_core::protocol::member::Member;
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::{COMPARE_FACTS_EVERY, LOOK_FOR_VOTE_EVERY, WAKE_CLAIMS_EVERY};

use super::routed::{self, Routed};
use crate::daemon::Context;
use crate::daemon::inbox::Input;
use crate::timing::JOB_REQUEST_ANSWERED_WITHIN;

#[derive(Debug)]
pub struct Starts {
    state: Mutex<State>,
    has_changed: Notify,
    pub(super) has_read_file: watch::Sender<bool>,
    /// The facts that the disk has yet to be given, and the arbiter's serial after the last of them.
    pub(super) unsaved: watch::Sender<(Vec<Fact>, u64)>,
    saved: watch::Sender<u64>,
}

#[derive(Debug)]
struct State {
    arbiter: Arbiter,
    listeners: Map<JobId, mpsc::UnboundedSender<News>>,
    /// This is `None` until the node has joined.
    observed_at: Option<Time>,
}

impl Starts {
    pub(super) fn new(member: &Member, has_disk: bool) -> Self {
        let arbiter = Arbiter::new(member.id, member.address(), has_disk);
        Self {
            state: Mutex::new(State { arbiter, listeners: Map::default(), observed_at: None }),
            has_changed: Notify::new(),
            has_read_file: watch::Sender::new(!has_disk),
            unsaved: watch::Sender::default(),
            saved: watch::Sender::new(if has_disk { 0 } else { u64::MAX }),
        }
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Arbiter, Time) -> T) -> T {
        self.has_changed.notify_one();
        change(&mut self.lock().arbiter, treadle_net::now())
    }

    pub fn read<T>(&self, read: impl FnOnce(&Arbiter) -> T) -> T {
        read(&self.lock().arbiter)
    }

    /// Returns whether the worker needs a permit. It does not if the life's command has connected to a cluster other than its own,
    /// which has no way to ask for one.
    pub fn add_worker(&self, worker: OwnerId, job: JobId, life: JobId) -> bool {
        let home = life.driver.home;
        let is_ours = job.driver.home == home || self.read(|arbiter| arbiter.is_member(home));
        is_ours.then(|| self.change(|arbiter, _| arbiter.add_worker(worker, life))).is_some()
    }

    pub fn remove_worker(&self, worker: OwnerId) {
        self.lock().arbiter.remove_worker(worker);
    }

    pub(super) fn on_saved(&self, serial: u64) {
        self.change(|arbiter, _| arbiter.on_saved(serial));
        self.saved.send_replace(serial);
    }

    /// Returns whether the disk has got all the facts that this node has now, within the time.
    pub(super) async fn await_saved(&self, time: Duration) -> bool {
        let serial = self.read(Arbiter::serial);
        timeout(time, self.saved.subscribe().wait_for(|&saved| saved >= serial)).await.is_ok()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the daemon")
    }
}

/// Until this is called, the node looks like a cluster of one, so it must not vote. Returns once it has its vote, if that is quick.
pub async fn on_joined(context: &Context) {
    let starts = &context.jobs.starts;
    let await_vote = async {
        while observe(context).await.is_some() && starts.change(|arbiter, _| arbiter.awaits_vote()) {
            sleep(LOOK_FOR_VOTE_EVERY).await;
        }
    };
    let _ = timeout(JOB_REQUEST_ANSWERED_WITHIN, await_vote).await;
    observe(context).await;
    starts.has_changed.notify_one();
}

async fn observe(context: &Context) -> Option<()> {
    let membership = context.inbox.membership().await?;
    let (mut state, now) = (context.jobs.starts.lock(), treadle_net::now());
    state.arbiter.observe(now, &membership);
    state.observed_at = Some(now);
    Some(())
}

pub async fn keep_deciding(context: Arc<Context>, on_stop: fn(&Arc<Context>, JobId)) {
    let (starts, history) = (&context.jobs.starts, &context.jobs.history);
    let period = || if starts.read(Arbiter::is_busy) { WAKE_CLAIMS_EVERY } else { COMPARE_FACTS_EVERY };
    let since_observed = || starts.lock().observed_at.map(|at| treadle_net::now() - at);
    loop {
        let is_observing = !context.inbox.is_closed();
        let wait = period().saturating_sub(since_observed().filter(|_| is_observing).unwrap_or_default());
        let _ = timeout(wait, starts.has_changed.notified()).await;
        // The ids that an earlier version started are only in its records.
        if *starts.has_read_file.borrow() && history.has_read_disk.load(Ordering::Acquire) {
            starts.lock().arbiter.on_disk_read();
        }
        if since_observed() >= Some(period()) {
            observe(&context).await;
        }
        let effects = starts.lock().arbiter.poll(treadle_net::now());
        let must_stay = !starts.read(Arbiter::may_leave);
        history.copies.send_if_modified(|it| mem::replace(&mut it.has_facts_to_hand_over, must_stay) != must_stay);
        for effect in effects {
            match effect {
                Effect::Send(to, message) => routed::send(&context, to, Routed::Starts(message)).await,
                Effect::Tell(life, news) => _ = starts.lock().listeners.get(&life).map(|to| to.send(news).is_ok()),
                Effect::Permit(worker, until) => context.inbox.send(Input::Permit { worker, until }).await,
                Effect::Stop(job) => on_stop(&context, job),
                Effect::Save(facts, serial) => starts.unsaved.send_modify(|(unsaved, last)| {
                    unsaved.extend(facts);
                    *last = serial;
                }),
            }
        }
        if !is_observing {
            // No claim can be decided now. This tells those who wait for one.
            starts.lock().listeners.clear();
        }
    }
}

/// One try to start a life. To drop it is to withdraw it.
pub struct Claim {
    life: OwnLife,
    news: mpsc::UnboundedReceiver<News>,
}

struct OwnLife {
    context: Arc<Context>,
    id: JobId,
}

impl OwnLife {
    fn end(&self, outcome: Outcome) {
        self.context.jobs.starts.change(|arbiter, now| arbiter.end(now, self.id, outcome));
    }
}

impl Drop for OwnLife {
    fn drop(&mut self) {
        self.end(Outcome::Lost);
        self.context.jobs.starts.lock().listeners.remove(&self.id);
    }
}

impl Claim {
    pub fn new(context: &Arc<Context>, id: JobId, request: Request) -> Self {
        let (listener, news) = mpsc::unbounded_channel();
        context.jobs.starts.lock().listeners.insert(id, listener);
        context.jobs.starts.change(|arbiter, now| arbiter.claim(now, id, request));
        Self { life: OwnLife { context: context.clone(), id }, news }
    }

    /// Returns `None` if the node has left.
    pub async fn next(&mut self) -> Option<News> {
        self.news.recv().await
    }

    pub fn on_staged(&self) {
        self.life.context.jobs.starts.change(|arbiter, now| arbiter.on_staged(now, self.life.id));
    }

    pub fn into_lease(mut self, ends_at: Time) -> Lease {
        let ((extend, ends_at), (conclude, counts)) = (watch::channel(ends_at), watch::channel(None));
        tokio::spawn(async move {
            while let Some(news) = self.news.recv().await {
                match news {
                    News::Extended(until) => _ = extend.send_replace(until),
                    last => _ = conclude.send_replace(Some(last == News::Confirmed)),
                }
            }
        });
        Lease { life: self.life, ends_at, counts }
    }
}

/// The right of a life to run. A life whose lease is dropped without an outcome is lost.
pub struct Lease {
    life: OwnLife,
    ends_at: watch::Receiver<Time>,
    counts: watch::Receiver<Option<bool>>,
}

impl Lease {
    pub fn ends_at(&self) -> watch::Receiver<Time> {
        self.ends_at.clone()
    }

    /// Call this once the life has no process left. Only the first outcome is taken.
    pub fn end(&self, outcome: Outcome) {
        self.life.end(outcome);
    }

    /// The future says whether the life's outcome is the job's, or it has been replaced. `None` means that nobody will say.
    pub fn counts(&self) -> impl Future<Output = Option<bool>> + use<> {
        let mut counts = self.counts.clone();
        async move { *counts.wait_for(Option::is_some).await.ok()? }
    }
}
