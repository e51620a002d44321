//! Passes the program's metrics to its node. Changes to one series are added up while they wait, so a loop that records
//! faster than the node listens takes no more memory.

use crate::Map;
use crate::owner::session::Context;
use crate::protocol::message::OwnerToNode;
use crate::protocol::metrics::{Measurement, Series};

const SERIES_PER_MESSAGE: usize = 256;

#[derive(Debug, Default)]
pub struct Metrics {
    unsent: Map<Series, Measurement>,
}

impl Metrics {
    pub fn record(&mut self, series: Series, change: Measurement) {
        match self.unsent.get_mut(&series) {
            Some(earlier) => earlier.value.apply(change.value),
            None => _ = self.unsent.insert(series, change),
        }
    }

    pub fn can_send(&self, ctx: &Context) -> bool {
        !self.unsent.is_empty() && ctx.has_credit(ctx.node().id)
    }

    pub fn send_some(&mut self, ctx: &mut Context) {
        if self.can_send(ctx) {
            let changes = self.unsent.extract_if(|_, _| true).take(SERIES_PER_MESSAGE).collect();
            ctx.send_to_own_node(OwnerToNode::Metrics(ctx.job_id(), changes));
        }
    }
}
