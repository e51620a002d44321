//! Helpers for the hand-written scenarios.

use std::sync::Arc;
use std::time::Duration;

use treadle_core::protocol::ids::NodeId;
use treadle_core::protocol::member::Member;
use treadle_core::protocol::resources::{CPU, Resources};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::TICK;

pub fn member(number: u16) -> Arc<Member> {
    Arc::new(Member {
        id: NodeId::new(0, number.into()),
        host: "machine".to_owned(),
        port: number,
        http_port: 0,
        pid: 0,
        resources: Resources::from_amounts([(CPU, 1.0)]),
        store_bytes: 1 << 20,
        labels: Default::default(),
        python: None,
        hash_seed: 0,
        loopback: None,
    })
}

pub fn ticks(span: Duration) -> impl Iterator<Item = Time> {
    (0..).map(|tick| Time(0) + TICK * tick).take_while(move |&now| now - Time(0) < span)
}
