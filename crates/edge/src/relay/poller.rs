//! Where a worker sleeps. One epoll instance has all events, and a second one only the *urgent* ones:
//! all but the clients' input, which the worker may defer.

use std::{
    io::{self, ErrorKind},
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use splitkey_link::WakeEvent;

pub(super) const WAKE_TOKEN: usize = usize::MAX;
pub(super) const TIMER_TOKEN: usize = WAKE_TOKEN - 1;

/// The part of a [`Poller`] that any thread can use. All events are edge-triggered.
pub(super) struct Registry {
    all: mio::Registry,
    urgent: mio::Registry,
    wake_event: WakeEvent,
}

impl Registry {
    pub fn register_deferrable(&self, source: &impl AsRawFd, token: usize) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        (self.all).register(&mut SourceFd(&source.as_raw_fd()), Token(token), interest)
    }

    /// Makes the writable events of a deferrable source urgent.
    pub fn expedite_output(&self, source: &impl AsRawFd, token: usize) -> io::Result<()> {
        let source = &mut SourceFd(&source.as_raw_fd());
        (self.urgent).register(source, Token(token), Interest::WRITABLE)
    }

    pub fn register_urgent(
        &self,
        source: &impl AsRawFd,
        token: usize,
        interest: Interest,
    ) -> io::Result<()> {
        let source = &mut SourceFd(&source.as_raw_fd());
        self.all.register(source, Token(token), interest)?;
        self.urgent.register(source, Token(token), interest)
    }

    pub fn deregister_deferrable(&self, source: &impl AsRawFd) -> io::Result<()> {
        self.all.deregister(&mut SourceFd(&source.as_raw_fd()))
    }

    /// Causes an event with [`WAKE_TOKEN`].
    pub fn wake_poller(&self) {
        self.wake_event.signal();
    }
}

pub(super) struct Poller {
    all: Poll,
    urgent: Poll,
    /// A timeout of `epoll_wait` would be rounded to milliseconds, and start a timer in each call.
    timer: OwnedFd,
    expiry_time: Instant,
}

impl Poller {
    pub fn create() -> io::Result<(Self, Registry)> {
        let poller = Self {
            all: Poll::new()?,
            urgent: Poll::new()?,
            timer: timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            expiry_time: Instant::now(),
        };
        let registry = Registry {
            all: poller.all.registry().try_clone()?,
            urgent: poller.urgent.registry().try_clone()?,
            wake_event: WakeEvent::create()?,
        };
        registry.register_urgent(&poller.timer, TIMER_TOKEN, Interest::READABLE)?;
        registry.register_urgent(&registry.wake_event, WAKE_TOKEN, Interest::READABLE)?;
        Ok((poller, registry))
    }

    /// Returns by `deadline`, and may return early without `events`.
    pub fn wait_for_events(
        &mut self,
        events: &mut Events,
        is_deferring: bool,
        deadline: Option<Instant>,
    ) {
        let now = Instant::now();
        let is_due = deadline.is_some_and(|time| time <= now);
        if let Some(time) = deadline
            && !is_due
            && (self.expiry_time <= now || time < self.expiry_time)
        {
            let setting = Itimerspec {
                it_interval: Default::default(),
                it_value: (time - now).try_into().expect("the seconds fit into i64"),
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
                .expect("timerfd_settime has valid arguments");
            self.expiry_time = time;
        }
        let poll = if is_deferring {
            &mut self.urgent
        } else {
            &mut self.all
        };
        match poll.poll(events, is_due.then_some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
            result => result.expect("epoll_wait has valid arguments"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        os::unix::net::UnixStream,
    };

    use super::*;

    fn collect_tokens(poller: &mut Poller, is_deferring: bool, timeout: Duration) -> Vec<usize> {
        let mut events = Events::with_capacity(8);
        poller.wait_for_events(&mut events, is_deferring, Some(Instant::now() + timeout));
        events.iter().map(|event| event.token().0).collect()
    }

    #[test]
    fn deferral_postpones_input_but_not_output_or_wake_ups() {
        let (mut poller, registry) = Poller::create().unwrap();
        let mut poll = |is_deferring| collect_tokens(&mut poller, is_deferring, Duration::ZERO);
        let (mut socket, mut client) = UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        client.set_nonblocking(true).unwrap();
        while socket.write(&[0; 4096]).is_ok() {}
        registry.register_deferrable(&socket, 7).unwrap();
        registry.expedite_output(&socket, 7).unwrap();
        client.write_all(b"request").unwrap();
        assert!(poll(true).is_empty());
        assert_eq!(poll(false), [7]);
        while client.read(&mut [0; 4096]).is_ok() {}
        assert_eq!(poll(true), [7]);
        for is_deferring in [true, true, false, false] {
            registry.wake_poller();
            assert!(poll(is_deferring).contains(&WAKE_TOKEN));
        }
    }

    #[test]
    fn earlier_deadline_replaces_a_later_one() {
        let (mut poller, registry) = Poller::create().unwrap();
        let (start_time, long_timeout) = (Instant::now(), Duration::from_secs(60));
        for is_deferring in [true, false] {
            registry.wake_poller();
            collect_tokens(&mut poller, is_deferring, long_timeout);
            for _ in 0..3 {
                collect_tokens(&mut poller, is_deferring, Duration::from_millis(2));
            }
        }
        assert!(start_time.elapsed() < long_timeout);
    }
}
