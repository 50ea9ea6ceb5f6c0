//! Observes whether a client still uses its connection, from the kernel's counters.

use std::{
    io,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_link::{get_tcp_info, get_unacknowledged_length};
use tokio::{net::TcpStream, sync::Notify, time::sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A client that sends one request after another keeps its connection.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// Clients repeat a request that crosses a close only if it is not the connection's first.
const MIN_UNUSED_DURATION: Duration = Duration::from_secs(5);
const MIN_PAUSE_DURATION: Duration = Duration::from_secs(10);
/// A machine has vanished if it has been silent for this long, and has missed this many retransmissions or
/// probes. A paused reader's kernel answers them, but their interval grows to 120 s.
const MAX_SILENCE_DURATION: Duration = Duration::from_secs(150);
const MAX_UNANSWERED_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Activity {
    #[default]
    Busy,
    /// For this long, the connection has had no request and nothing to send.
    Idle(Duration),
    /// For this long, the client has accepted none of the queued bytes.
    Paused(Duration),
}

/// Whether a connection has requests.
#[derive(PartialEq)]
pub(super) enum RequestState {
    Unused,
    InProgress,
    Answered,
}

/// The state that a connection's task shares with the connection limits.
#[derive(Default)]
pub(super) struct ActivityMonitor {
    pub activity: Mutex<Activity>,
    eviction_signal: Notify,
}

impl ActivityMonitor {
    /// Asks the connection to close, unless it has become busy.
    pub fn request_eviction(&self) {
        *self.activity.lock() = Activity::Busy;
        self.eviction_signal.notify_one();
    }

    /// Returns once an idle connection is to be closed, and fails once a connection is to be reset.
    pub async fn wait_for_eviction(
        &self,
        socket: &TcpStream,
        get_request_state: impl Fn() -> RequestState,
    ) -> io::Result<()> {
        let start_time = Instant::now();
        loop {
            let is_evicted = tokio::select! {
                () = self.eviction_signal.notified() => true,
                () = sleep(SAMPLE_INTERVAL) => false,
            };
            match sample_activity(socket, get_request_state(), start_time)? {
                Activity::Idle(_) if is_evicted => return Ok(()),
                Activity::Paused(duration) if is_evicted => {
                    let message = format!("paused for {duration:?} while other machines wait");
                    return Err(io::Error::other(message));
                }
                activity => *self.activity.lock() = activity,
            }
        }
    }
}

fn sample_activity(
    socket: &TcpStream,
    request_state: RequestState,
    start_time: Instant,
) -> io::Result<Activity> {
    let info = get_tcp_info(socket)?;
    let to_duration = |milliseconds: u32| Duration::from_millis(milliseconds.into());
    if to_duration(info.tcpi_last_ack_recv) >= MAX_SILENCE_DURATION
        && info.tcpi_retransmits.max(info.tcpi_probes) >= MAX_UNANSWERED_COUNT
    {
        return Err(io::ErrorKind::TimedOut.into());
    }
    let duration = to_duration(info.tcpi_last_data_sent).min(start_time.elapsed());
    let has_queued_bytes = get_unacknowledged_length(socket)? > 0;
    Ok(match (has_queued_bytes, request_state) {
        (true, _) if duration >= MIN_PAUSE_DURATION => Activity::Paused(duration),
        (false, RequestState::Answered) if duration >= MIN_IDLE_DURATION => {
            Activity::Idle(duration)
        }
        (false, RequestState::Unused) if duration >= MIN_UNUSED_DURATION => {
            Activity::Idle(duration)
        }
        _ => Activity::Busy,
    })
}

/// Waits until the client has acknowledged all that precedes the FIN, or the connection has failed. The
/// kernel would give up the bytes of a closed socket whose reader pauses for a few minutes.
pub(super) async fn wait_for_delivery(socket: &TcpStream) {
    let mut delay = Duration::from_millis(1);
    while socket.peer_addr().is_ok()
        && get_unacknowledged_length(socket).is_ok_and(|length| length > 1)
    {
        sleep(delay).await;
        delay = SAMPLE_INTERVAL.min(2 * delay);
    }
}
