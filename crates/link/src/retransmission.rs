//! Limits TCP's backoff while a link retransmits, so that it resumes soon after an outage.
//!
//! The limit must not stay on. With nothing in flight and no route, the kernel closes a socket after 15
//! probes whatever `TCP_USER_TIMEOUT` is, and the limit would make those end after 30 s
//! (journal/bugs/h21-outage-cuts-download.md).

use std::{io, net::TcpStream, sync::Weak, time::Duration};

use crate::{
    tcp_option::{get_tcp_info, set_tcp_option},
    wait_for_tick,
};

/// Needs Linux 6.15.
const TCP_RTO_MAX_MS: i32 = 44;
const LIMITED_TIMEOUT_MILLISECONDS: i32 = 2000;
const DEFAULT_TIMEOUT_MILLISECONDS: i32 = 120_000;
const CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// Ends after `socket` is closed, or at its first retransmission where the kernel lacks the option.
pub(crate) async fn limit_backoff(socket: Weak<TcpStream>) -> io::Result<()> {
    let mut is_limited = false;
    loop {
        wait_for_tick(CHECK_INTERVAL).await;
        let Some(socket) = socket.upgrade() else {
            return Ok(());
        };
        let is_retransmitting = get_tcp_info(&*socket)?.tcpi_retransmits > 0;
        if std::mem::replace(&mut is_limited, is_retransmitting) != is_retransmitting {
            let milliseconds = match is_limited {
                true => LIMITED_TIMEOUT_MILLISECONDS,
                false => DEFAULT_TIMEOUT_MILLISECONDS,
            };
            set_tcp_option(&*socket, TCP_RTO_MAX_MS, milliseconds)?;
        }
    }
}
