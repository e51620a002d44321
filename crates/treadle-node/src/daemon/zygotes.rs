//! A node's zygotes: one that preloads nothing, and one for each of the few distinct requests to preload libraries.
//!
//! Each zygote is a separate process, so a zygote that is still importing, or has crashed, does not delay the workers
//! of another.

use treadle_core::protocol::ids::{NodeId, OwnerId};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::wire::Blob;

use super::Config;
use super::inbox::Inbox;
use super::jobs::Janitor;
use super::zygote::Zygote;

/// Each preloading zygote holds about 60 MB, which its workers share.
const MOST_PRELOADING: usize = 4;

pub struct Zygotes {
    config: Config,
    node: NodeId,
    inbox: Inbox,
    janitor: Janitor,
    plain: Zygote,
    /// Each preloading zygote with its distinct request. The least recently used zygote comes first.
    preloading: Vec<(Blob, Zygote)>,
}

impl Zygotes {
    pub fn start(config: &Config, node: NodeId, inbox: Inbox, janitor: Janitor) -> Self {
        let plain = Zygote::start(config, node, inbox.clone(), janitor.clone(), Blob::default());
        Self { config: config.clone(), node, inbox, janitor, plain, preloading: Vec::new() }
    }

    /// Forks a worker. Preloading only saves time, so the plain zygote serves a request when there is no room for
    /// another zygote.
    pub fn fork(&mut self, worker: OwnerId, preload: Blob, needs_permit: bool) {
        match self.take_or_start(&preload) {
            Some(zygote) => {
                zygote.fork(worker, needs_permit);
                self.preloading.push((preload, zygote));
            }
            None => self.plain.fork(worker, needs_permit),
        }
    }

    fn take_or_start(&mut self, preload: &Blob) -> Option<Zygote> {
        if preload.is_empty() {
            return None;
        }
        if let Some(index) = self.preloading.iter().position(|(request, _)| request == preload) {
            return Some(self.preloading.remove(index).1);
        }
        if self.preloading.len() == MOST_PRELOADING {
            let unused = self.preloading.iter().position(|(_, zygote)| !zygote.has_workers())?;
            self.preloading.remove(unused);
        }
        Some(Zygote::start(&self.config, self.node, self.inbox.clone(), self.janitor.clone(), preload.clone()))
    }

    /// Sends the command to every zygote. A zygote ignores a worker that is not its own.
    pub fn kill(&self, worker: OwnerId) {
        self.plain.kill(worker);
        self.preloading.iter().for_each(|(_, zygote)| zygote.kill(worker));
    }

    pub fn permit(&self, worker: OwnerId, until: Time) {
        self.plain.permit(worker, until);
        self.preloading.iter().for_each(|(_, zygote)| zygote.permit(worker, until));
    }

    /// Returns when every zygote and its workers are gone.
    pub async fn stop(self) {
        let all = self.preloading.into_iter().map(|(_, zygote)| zygote).chain([self.plain]);
        all.map(Zygote::stop).collect::<tokio::task::JoinSet<()>>().join_all().await;
    }
}

#[cfg(test)]
mod tests {
    use super::super::inbox::{self, Input};
    use super::super::zygote::tests::{config_in, install_fake_python};
    use super::*;

    #[tokio::test]
    async fn a_request_gets_a_zygote_of_its_own_only_while_there_is_room() {
        let folder = tempfile::tempdir().unwrap();
        let config = config_in(folder.path());
        install_fake_python(&config);
        let (node, (inbox, mut inputs)) = (NodeId::from_bits(1), inbox::channel());
        let mut zygotes = Zygotes::start(&config, node, inbox, Janitor::new(&config, node, String::new()));
        let worker = |number: u32| OwnerId { home: node, number: 100 + number };
        let mut request_of_parent = async |zygotes: &Zygotes, number| {
            zygotes.kill(worker(number));
            match inputs.recv().await.unwrap() {
                Input::WorkerEnded { owner, reason } if owner == worker(number) => reason.replace("was killed by ", ""),
                other => panic!("{other:?}"),
            }
        };

        for (number, request) in (0..).zip(["", "a", "b", "c", "d", "e", "a"]) {
            zygotes.fork(worker(number), request.into(), false);
        }
        assert_eq!(request_of_parent(&zygotes, 5).await, "[]");
        assert_eq!(request_of_parent(&zygotes, 6).await, "[a]");
        assert_eq!(request_of_parent(&zygotes, 3).await, "[c]");

        zygotes.fork(worker(7), "e".into(), false);
        for (number, request) in [(7, "[e]"), (0, "[]"), (1, "[a]"), (2, "[b]"), (4, "[d]")] {
            assert_eq!(request_of_parent(&zygotes, number).await, request);
        }
        zygotes.stop().await;
        assert!(inputs.recv().await.is_none());
    }
}
