//! One event loop per core. With io_uring, each group of reads or writes is one system call.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    os::fd::{AsRawFd, RawFd},
    time::Duration,
};

use io_uring::{IoUring, opcode, types::Fd};
use mio::{Events, Interest, Poll, Token, net::TcpStream};

use crate::content::{Content, Response, WRITE_LENGTH};

/// Reads or writes consecutive parts of `buffer`, and replaces each length with the length transferred.
fn transfer(
    ring: &mut Option<IoUring>,
    is_write: bool,
    parts: &mut [(RawFd, usize)],
    mut buffer: &mut [u8],
) {
    for (index, (descriptor, length)) in parts.iter_mut().enumerate() {
        let pointer = buffer.split_off_mut(..*length).unwrap().as_mut_ptr();
        // SAFETY: the part is valid for `length` bytes until all completions are awaited below.
        unsafe {
            match ring {
                None if is_write => {
                    *length = libc::send(*descriptor, pointer.cast(), *length, 0).max(0) as usize
                }
                None => {
                    *length = libc::recv(*descriptor, pointer.cast(), *length, 0).max(0) as usize
                }
                Some(ring) => {
                    let entry = if is_write {
                        opcode::Send::new(Fd(*descriptor), pointer, *length as u32)
                            .flags(libc::MSG_DONTWAIT)
                            .build()
                    } else {
                        opcode::Recv::new(Fd(*descriptor), pointer, *length as u32)
                            .flags(libc::MSG_DONTWAIT)
                            .build()
                    };
                    ring.submission()
                        .push(&entry.user_data(index as u64))
                        .unwrap();
                }
            }
        }
    }
    if let Some(ring) = ring.as_mut().filter(|_| !parts.is_empty()) {
        ring.submit_and_wait(parts.len()).unwrap();
        for completion in ring.completion() {
            parts[completion.user_data() as usize].1 = completion.result().max(0) as usize;
        }
    }
}

pub fn run(
    link: std::net::TcpStream,
    sockets: Vec<std::net::TcpStream>,
    content: &Content,
    uses_ring: bool,
) {
    let mut ring = uses_ring.then(|| {
        IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(1024)
            .unwrap()
    });
    let mut poll = Poll::new().unwrap();
    let link_index = sockets.len();
    let mut sockets: Vec<_> = sockets
        .into_iter()
        .chain([link])
        .map(TcpStream::from_std)
        .collect();
    for (index, socket) in sockets.iter_mut().enumerate() {
        poll.registry()
            .register(
                socket,
                Token(index),
                Interest::READABLE | Interest::WRITABLE,
            )
            .unwrap();
    }
    let mut events = Events::with_capacity(1024);
    let (mut responses, mut is_blocked) = (
        vec![Response::default(); link_index],
        vec![false; link_index],
    );
    let (mut scratch, mut wire) = (vec![0; 3 * WRITE_LENGTH], vec![0; 3 * WRITE_LENGTH]);
    // The origin echoes one byte per request, in order.
    let (mut waiting, mut ready) = (VecDeque::new(), VecDeque::new());
    let (mut parts, mut batch) = (Vec::new(), Vec::new());
    loop {
        poll.poll(&mut events, (!ready.is_empty()).then_some(Duration::ZERO))
            .unwrap();
        parts.clear();
        for event in &events {
            let index = event.token().0;
            if index == link_index {
                for index in waiting.drain(..sockets[index].read(&mut scratch).unwrap_or(0)) {
                    responses[index] = content.start_response();
                    ready.push_back(index);
                }
                continue;
            }
            if event.is_writable() && std::mem::take(&mut is_blocked[index]) {
                ready.push_back(index);
            }
            if event.is_readable() {
                parts.push((sockets[index].as_raw_fd(), 256));
                waiting.push_back(index);
            }
        }
        transfer(&mut ring, false, &mut parts, &mut scratch);
        sockets[link_index]
            .write_all(&scratch[..parts.len()])
            .unwrap();
        for _ in 0..8 {
            parts.clear();
            batch.clear();
            let mut batch_length = 0;
            for &index in &ready {
                let length = content.get_write_length(responses[index]);
                parts.push((sockets[index].as_raw_fd(), length));
                batch.push(responses[index]);
                batch_length += length;
                if batch_length >= WRITE_LENGTH {
                    break;
                }
            }
            if batch.is_empty() {
                break;
            }
            content.encrypt(&batch, &mut scratch, &mut wire);
            transfer(&mut ring, true, &mut parts, &mut wire);
            for &(_, length) in &parts {
                let index = ready.pop_front().unwrap();
                is_blocked[index] = length < content.get_write_length(responses[index]);
                responses[index].unsent_length -= length;
                if !is_blocked[index] && responses[index].unsent_length > 0 {
                    ready.push_back(index);
                }
            }
        }
    }
}
