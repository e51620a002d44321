//! Writes a long result to the worker's node step by step, so that the worker never holds a second copy of it.

use std::io;

use bytes::Bytes;
use treadle_core::protocol::timing::TICK;
use treadle_net::Sender;
use treadle_net::framing::DepositId;

use super::{Session, WakeKey};
use crate::clock;

/// Call these methods without the GIL, in a session that has an arena.
impl Session {
    /// Also returns the bytes that stand for the deposit in a message to the node, once all its steps have been sent.
    pub fn open_deposit(&self, len: usize) -> io::Result<(DepositId, Bytes)> {
        self.with_sender(|sender| sender.open_deposit(len))?
    }

    /// Sends the deposit's next `len` bytes, which `fill` writes. This blocks while the node is several steps behind.
    pub fn deposit_step(&self, id: DepositId, len: usize, fill: impl FnOnce(&mut [u8])) -> io::Result<()> {
        let mut step = loop {
            // The thread is entered before it asks for a receipt, so that it cannot miss that.
            let blocked = self.state.lock().blocked_threads.add_this_thread(WakeKey::Receipt);
            let step = self.with_sender(|sender| sender.begin_step(len));
            if matches!(step, Ok(None)) && self.sleep_without_gil(&blocked, clock::now() + TICK).is_some() {
                self.flush(); // The pieces that have arrived are left to a thread that can take the GIL.
            }
            self.state.lock().blocked_threads.remove(WakeKey::Receipt, &blocked);
            if let Some(step) = step? {
                break step;
            }
        };
        step.prepare(0..len);
        fill(&mut step);
        self.with_sender(|sender| sender.send_step(id, step))?;
        self.link.write(&mut self.link.outbound());
        Ok(())
    }

    fn with_sender<T>(&self, act: impl FnOnce(&mut Sender) -> T) -> io::Result<T> {
        self.link.outbound().sender().map(act).ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }
}
