//! Runs the daemon's asynchronous handshake code on a blocking socket, with no runtime.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use rustix::io::retry_on_intr;
use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::error::Result;
use crate::handshake::{self, Hello, UNBOUND, Welcome};
use crate::key::ClusterKey;

pub(crate) fn call(stream: &UnixStream, key: &ClusterKey, hello: &Hello) -> Result<Welcome> {
    let mut stream = Blocking(stream);
    match pin!(handshake::call(&mut stream, key, &UNBOUND, hello)).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(welcome) => welcome,
        Poll::Pending => unreachable!("a blocking stream is always ready"),
    }
}

struct Blocking<'a>(&'a UnixStream);

impl AsyncRead for Blocking<'_> {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let count = retry_on_intr(|| rustix::io::read(self.0, buffer.initialize_unfilled()))?;
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Blocking<'_> {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(retry_on_intr(|| rustix::net::send(self.0, bytes, SendFlags::NOSIGNAL))?))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.shutdown(Shutdown::Write))
    }
}
