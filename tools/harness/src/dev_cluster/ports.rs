//! Loopback ports that no concurrent test or benchmark on this machine uses.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

/// Below Linux's ephemeral range, so that no outgoing connection takes a reserved port.
const PORTS: std::ops::Range<u16> = 20000..32000;
const BLOCK_SIZE: u16 = 32;

/// Consecutive ports, reserved until this value is dropped or the process ends.
pub struct PortRange {
    pub first_port: u16,
    _locks: Vec<std::os::unix::net::UnixListener>,
}

impl PortRange {
    pub fn reserve(port_count: usize) -> Result<Self> {
        let port_count = u16::try_from(port_count)?;
        let first_ports =
            (PORTS.start..=PORTS.end.saturating_sub(port_count)).step_by(BLOCK_SIZE.into());
        // A random start makes it unlikely that a finished test's clients reach the next cluster.
        let candidate_count = first_ports.len();
        first_ports
            .cycle()
            .skip(rand::random_range(0..=candidate_count))
            .take(candidate_count)
            .find_map(|first_port| Self::try_reserve(first_port, port_count).ok())
            .with_context(|| format!("no {port_count} consecutive free ports in {PORTS:?}"))
    }

    fn try_reserve(first_port: u16, port_count: u16) -> std::io::Result<Self> {
        use std::os::linux::net::SocketAddrExt;
        use std::os::unix::net::{SocketAddr, UnixListener};

        // An abstract socket name is a lock with the same scope as a port, and leaves no file.
        let ports = first_port..first_port + port_count;
        let locks = ports.clone().step_by(BLOCK_SIZE.into()).map(|port| {
            UnixListener::bind_addr(&SocketAddr::from_abstract_name(format!(
                "splitkey-ports-{port}"
            ))?)
        });
        let locks = locks.collect::<Result<_, _>>()?;
        for port in ports {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))?;
        }
        Ok(Self {
            first_port,
            _locks: locks,
        })
    }
}
