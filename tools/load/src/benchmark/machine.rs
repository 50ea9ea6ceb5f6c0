//! The properties of the machine that decide a benchmark's figures.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};

use anyhow::Result;
use splitkey_crypto::Backend;

pub fn describe_machine() -> Result<String> {
    let cpu_info = fs::read_to_string("/proc/cpuinfo")?;
    let get_field = |name| {
        let mut fields = cpu_info.lines().filter_map(|line| line.split_once(':'));
        fields
            .find(|(key, _)| key.trim() == name)
            .map_or("unknown", |(_, value)| value.trim())
    };
    // A route can override the system's congestion control, so a connected socket is queried.
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let socket = TcpStream::connect(listener.local_addr()?)?;
    Ok(format!(
        "machine: {} (family {}, model {}), {} usable CPUs, avx512f {}, crypto {:?}, congestion control {}",
        get_field("model name"),
        get_field("cpu family"),
        get_field("model"),
        std::thread::available_parallelism()?,
        get_field("flags").split(' ').any(|flag| flag == "avx512f"),
        Backend::detect(),
        rustix::net::sockopt::tcp_congestion(&socket)?,
    ))
}
