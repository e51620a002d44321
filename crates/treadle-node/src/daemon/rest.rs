//! What the core loop does between two turns: it waits for inputs, at as little cost as it can.

use std::iter;
use std::pin::Pin;
use std::time::Duration;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::mpsc;
use tokio::task::yield_now;
use tokio::time::{Instant, Sleep, sleep};
use treadle_core::protocol::time::Time;
use treadle_core::protocol::timing::TICK;
use treadle_net::{Spin, now};

use super::inbox::{CAPACITY, Input};

pub struct Rest {
    inputs: mpsc::Receiver<Input>,
    alarm: Pin<Box<Sleep>>,
    /// `None` with several threads: another is asleep on the sockets, and must be woken whatever this one does.
    spin: Option<Spin>,
}

impl Rest {
    pub fn new(inputs: mpsc::Receiver<Input>) -> Self {
        let spin = (Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread).then(Spin::default);
        Self { inputs, alarm: Box::pin(sleep(Duration::ZERO)), spin }
    }

    /// Adds those that come to `batch`. It may return early, with none.
    pub async fn until_inputs(&mut self, longest: Duration, batch: &mut Vec<Input>) {
        if longest.is_zero() {
            yield_now().await;
            return batch.extend(iter::from_fn(|| self.inputs.try_recv().ok()).take(CAPACITY));
        }
        self.ring_within(longest);
        let awake_until = self.spin.as_mut().map_or(Time(0), |spin| spin.begin(now()));
        while self.inputs.is_empty() && now() < awake_until {
            yield_now().await; // The runtime looks at its sockets meanwhile.
        }
        tokio::select! {
            biased;
            _ = self.inputs.recv_many(batch, CAPACITY) => {}
            () = &mut self.alarm => {}
        }
        if let Some(spin) = &mut self.spin {
            spin.end(now());
        }
    }

    /// Setting a timer can cost a system call, and a turn that comes early costs less, unless the node is idle.
    fn ring_within(&mut self, longest: Duration) {
        let wake = Instant::now() + longest;
        if self.alarm.is_elapsed() || wake < self.alarm.deadline() || longest > TICK {
            self.alarm.as_mut().reset(wake);
        }
    }
}
