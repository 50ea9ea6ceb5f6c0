//! TCP options that neither socket2 nor rustix has.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

#[allow(unsafe_code)]
pub fn set_tcp_option(socket: impl AsFd, option: i32, value: i32) -> io::Result<()> {
    let (descriptor, size) = (
        socket.as_fd().as_raw_fd(),
        size_of_val(&value) as libc::socklen_t,
    );
    let pointer = (&raw const value).cast();
    // SAFETY: `pointer` points to `size` initialized bytes.
    match unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, pointer, size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the written bytes that the peer has not acknowledged (`SIOCOUTQ`).
#[allow(unsafe_code)]
pub fn get_unacknowledged_length(socket: impl AsFd) -> io::Result<u32> {
    let mut length: libc::c_int = 0;
    // SAFETY: this request writes one `int` through the pointer.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut length) } {
        0 => Ok(length as u32),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the shortest round trip that the kernel has measured recently.
pub fn get_min_round_trip(socket: impl AsFd) -> io::Result<Duration> {
    Ok(Duration::from_micros(
        get_tcp_info(socket)?.tcpi_min_rtt.into(),
    ))
}

#[allow(unsafe_code)]
pub fn get_tcp_info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    let mut info = std::mem::MaybeUninit::<libc::tcp_info>::zeroed();
    let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), info.as_mut_ptr().cast());
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes through `pointer`, and `tcp_info` has only integers.
    unsafe {
        match libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut size,
        ) {
            0 => Ok(info.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
