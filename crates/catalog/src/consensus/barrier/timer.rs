//! A timer for the barrier's sub-millisecond deadlines. tokio's rounds each up by 1 to 2 ms and
//! makes the thread wake itself when a deadline moves closer.

use std::{
    io,
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::{io::AsyncReadExt, net::unix::pipe};

pub struct Timer {
    /// A timerfd, which reads like a pipe.
    descriptor: pipe::Receiver,
    deadline: Option<Instant>,
}

impl Timer {
    pub fn create() -> io::Result<Self> {
        let descriptor = timerfd_create(
            TimerfdClockId::Monotonic,
            TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK,
        )?;
        Ok(Self {
            descriptor: pipe::Receiver::from_owned_fd_unchecked(descriptor)?,
            deadline: None,
        })
    }

    /// Without a deadline, the timer is disarmed.
    pub async fn wait_until(&mut self, deadline: Option<Instant>) {
        if std::mem::replace(&mut self.deadline, deadline) != deadline {
            let delay = deadline.map(|time| (time - Instant::now()).max(Duration::from_nanos(1)));
            let it_value = delay
                .unwrap_or_default()
                .try_into()
                .expect("the delay is short");
            let setting = Itimerspec {
                it_interval: Default::default(),
                it_value,
            };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
                .expect("the setting is valid");
        }
        // A read that does not fill its buffer tells tokio that no second read is needed.
        let _ = self.descriptor.read(&mut [0; 16]).await;
        self.deadline = None;
    }
}
