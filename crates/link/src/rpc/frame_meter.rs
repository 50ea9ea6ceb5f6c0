//! Reports the HTTP/2 frames that a peer sends. The library answers some, such as `PING`, without
//! a request, so no route's limits would bound those replies.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::ServerStream;

const PREFACE_LENGTH: usize = 24;
const HEADER_LENGTH: usize = 9;
const DATA_TYPE: u8 = 0;
const HEADERS_TYPE: u8 = 1;
const RST_STREAM_TYPE: u8 = 3;

pub(super) trait FrameAccount {
    /// `is_for_request` holds for `HEADERS` and `DATA`. `RST_STREAM` has no reply, and is not charged.
    fn charge_frame(&self, is_for_request: bool);

    /// While this holds, reads are pending and register no waker.
    fn is_paused(&self) -> bool;
}

/// Finds the frame headers in a client's bytes. Does no I/O.
struct FrameScanner {
    /// Bytes before the next header.
    skipped_length: usize,
    header: Vec<u8>,
}

impl FrameScanner {
    fn new() -> Self {
        Self {
            skipped_length: PREFACE_LENGTH,
            header: Vec::with_capacity(HEADER_LENGTH),
        }
    }

    fn scan_input(&mut self, mut input: &[u8], mut report_type: impl FnMut(u8)) {
        while self.skipped_length < input.len() {
            input = &input[std::mem::take(&mut self.skipped_length)..];
            let length = input.len().min(HEADER_LENGTH - self.header.len());
            self.header.extend_from_slice(&input[..length]);
            input = &input[length..];
            if let [high, middle, low, frame_type, _, _, _, _, _] = self.header[..] {
                self.skipped_length = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.header.clear();
                report_type(frame_type);
            }
        }
        self.skipped_length -= input.len();
    }
}

pub(super) struct FrameMeter<'a, Account> {
    stream: ServerStream,
    scanner: FrameScanner,
    account: &'a Account,
}

impl<'a, Account> FrameMeter<'a, Account> {
    pub fn new(stream: ServerStream, account: &'a Account) -> Self {
        Self {
            stream,
            scanner: FrameScanner::new(),
            account,
        }
    }
}

impl<Account: FrameAccount> AsyncRead for FrameMeter<'_, Account> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (account, start) = (self.account, buffer.filled().len());
        if account.is_paused() {
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        (self.scanner).scan_input(&buffer.filled()[start..], |frame_type| {
            if frame_type != RST_STREAM_TYPE {
                account.charge_frame(matches!(frame_type, DATA_TYPE | HEADERS_TYPE));
            }
        });
        Poll::Ready(Ok(()))
    }
}

impl<Account> AsyncWrite for FrameMeter<'_, Account> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_found_however_the_input_is_split() {
        let mut input = vec![6; PREFACE_LENGTH];
        for (frame_type, length) in [(4, 0), (6, 8), (0, 70_000_u32), (8, 4)] {
            input.extend(&length.to_be_bytes()[1..]);
            input.extend([frame_type, 0, 0, 0, 0, 1]);
            input.resize(input.len() + length as usize, 1);
        }
        for piece_length in [1, 2, 9, 10, 33, input.len()] {
            let (mut scanner, mut types) = (FrameScanner::new(), Vec::new());
            for piece in input.chunks(piece_length) {
                scanner.scan_input(piece, |frame_type| types.push(frame_type));
            }
            assert_eq!(types, [4, 6, 0, 8]);
        }
    }
}
