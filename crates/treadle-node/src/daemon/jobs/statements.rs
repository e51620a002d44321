//! What other nodes have said of the commands that run on this one.

use std::sync::{Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use treadle_core::Map;
use treadle_core::protocol::ids::{JobId, NodeId};
use treadle_core::protocol::time::Time;

use super::losses::Loss;

/// All that one node has to say of one of a command's drivers. It replaces what that node said before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub command: JobId,
    pub job: JobId,
    pub node: NodeId,
    pub made_at: Time,
    pub losses: Vec<Loss>,
    /// The job's workers there have ended, and its copies have been searched since.
    pub is_final: bool,
}

type ByNodeAndDriver = Map<(NodeId, JobId), Statement>;

/// The latest statements about each command.
#[derive(Debug, Default)]
pub struct Statements(Mutex<Map<JobId, ByNodeAndDriver>>);

impl Statements {
    pub fn open(&self, command: JobId) {
        self.lock().insert(command, Map::default());
    }

    pub fn close(&self, command: JobId) {
        self.lock().remove(&command);
    }

    pub fn take(&self, statement: Statement) {
        let key = (statement.node, statement.job);
        if let Some(all) = self.lock().get_mut(&statement.command)
            && all.get(&key).is_none_or(|known| known.made_at <= statement.made_at)
        {
            all.insert(key, statement);
        }
    }

    pub fn about(&self, command: JobId) -> Vec<Statement> {
        self.lock().get(&command).into_iter().flat_map(Map::values).cloned().collect()
    }

    fn lock(&self) -> MutexGuard<'_, Map<JobId, ByNodeAndDriver>> {
        self.0.lock().expect("a panic ends the daemon")
    }
}
