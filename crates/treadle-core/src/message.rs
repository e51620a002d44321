//! Placeholder until the state machines land.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum Message {}
