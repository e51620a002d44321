//! Makes the core loop wait for inputs between two turns, with as few system calls and wake-ups as possible.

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

pub struct IdleWait {
    inputs: mpsc::Receiver<Input>,
    timer: Pin<Box<Sleep>>,
    /// This is `None` if the runtime has several threads. Another thread is then asleep on the sockets and has to be
    /// woken anyway, so spinning would save nothing.
    spin: Option<Spin>,
}

impl IdleWait {
    pub fn new(inputs: mpsc::Receiver<Input>) -> Self {
        let spin = (Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread).then(Spin::default);
        Self { inputs, timer: Box::pin(sleep(Duration::ZERO)), spin }
    }

    /// Waits for at most `longest`, and adds the inputs that arrive to `batch`. It may return early with no input.
    pub async fn until_inputs(&mut self, longest: Duration, batch: &mut Vec<Input>) {
        if longest.is_zero() {
            yield_now().await;
            return batch.extend(iter::from_fn(|| self.inputs.try_recv().ok()).take(CAPACITY));
        }
        self.arm_timer_within(longest);
        let awake_until = self.spin.as_mut().map_or(Time(0), |spin| spin.begin(now()));
        while self.inputs.is_empty() && now() < awake_until {
            yield_now().await; // Yielding lets the runtime poll its sockets.
        }
        tokio::select! {
            biased;
            _ = self.inputs.recv_many(batch, CAPACITY) => {}
            () = &mut self.timer => {}
        }
        if let Some(spin) = &mut self.spin {
            spin.end(now());
        }
    }

    /// Makes sure that the timer fires within `longest`. A timer that would fire too early is left alone, because
    /// resetting it can cost a system call and an early turn costs less. An idle node does reset it, to avoid needless
    /// wake-ups.
    fn arm_timer_within(&mut self, longest: Duration) {
        let wake = Instant::now() + longest;
        if self.timer.is_elapsed() || wake < self.timer.deadline() || longest > TICK {
            self.timer.as_mut().reset(wake);
        }
    }
}
