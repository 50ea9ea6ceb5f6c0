//! Keeps the frames that a stalled connection has queued from leaving all at once.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    net::TcpStream,
    time::{Sleep, sleep},
};

/// What a full socket holds unsent: its `TCP_NOTSENT_LOWAT` and one packet.
const UNSENT_LENGTH: i64 = (256 + 64) << 10;
const RETRY_DELAY: Duration = Duration::from_millis(2);

/// A token bucket for the writes of all fill connections.
pub trait WriteLimiter: Send + Sync {
    /// Takes tokens for up to `length` bytes, and returns their number.
    fn take_tokens(&self, length: usize) -> usize;
    /// Takes `length` tokens even if there are none, or returns them if it is negative.
    fn charge_tokens(&self, length: i64);
}

pub(crate) struct Pacer {
    limiter: Arc<dyn WriteLimiter>,
    is_blocked: bool,
    retry: Option<Pin<Box<Sleep>>>,
}

impl Pacer {
    pub fn new(limiter: Arc<dyn WriteLimiter>) -> Self {
        Self {
            limiter,
            is_blocked: false,
            retry: None,
        }
    }

    /// A full socket's unsent bytes count from when it becomes writable again, because they leave then.
    pub fn poll_write(
        &mut self,
        socket: &TcpStream,
        context: &mut Context<'_>,
        output: &[u8],
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(retry) = &mut self.retry {
                ready!(retry.as_mut().poll(context));
                self.retry = None;
            }
            ready!(socket.poll_write_ready(context))?;
            if std::mem::take(&mut self.is_blocked) {
                self.limiter.charge_tokens(UNSENT_LENGTH);
            }
            let length = self.limiter.take_tokens(output.len());
            if length == 0 {
                self.retry = Some(Box::pin(sleep(RETRY_DELAY)));
                continue;
            }
            let written_length = match socket.try_write(&output[..length]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            if written_length < length {
                self.is_blocked = written_length == 0;
                let unsent_length = UNSENT_LENGTH * i64::from(self.is_blocked);
                (self.limiter).charge_tokens(written_length as i64 - length as i64 - unsent_length);
            }
            if written_length > 0 {
                return Poll::Ready(Ok(written_length));
            }
        }
    }
}
