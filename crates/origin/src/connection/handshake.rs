//! A connection until the client's Finished message has been verified.

use std::{mem, net::IpAddr, time::Instant};

use splitkey_link::frame::{CloseReason, ConnectionId, MAX_ORIGIN_PAYLOAD, OriginFrame};
use splitkey_record::ContentType;
use splitkey_tls::{Handshake, HandshakeProgress};

use super::{
    Connection, Context, Established, State, Transition, Transport, WorkerAction, count_error,
    input::InputWindow, output::OutputLengths, pipeline::compute_burst_length, transport::Alert,
};
use crate::{
    admission::{ClientShare, OutageReservePermit, Refusal, Reservation},
    metrics::SentKind,
};

pub(super) struct Handshaking {
    id: ConnectionId,
    pub client_address: IpAddr,
    client: ClientShare,
    /// `None` until the first turn, so that a queued connection holds no library session.
    handshake: Option<Handshake>,
    handshake_memory: Reservation,
    ciphertext: Vec<u8>,
    input_window: InputWindow,
    lengths: OutputLengths,
    /// When the connection opened, and then when the handshake had its first turn. It ends one round
    /// trip to the client later.
    started_at: Instant,
}

/// A handshake that has left its connection for [`Handshake::prepare_batch`], with its next input.
pub(crate) struct DetachedHandshake {
    pub handshake: Handshake,
    pub input: Vec<u8>,
}

impl Connection {
    /// Returns `None` unless a handshake has started and has more input. No other method may be called
    /// before [`Self::restore_handshake`].
    pub fn detach_handshake(&mut self) -> Option<DetachedHandshake> {
        let State::Handshaking(state) = &mut self.state else {
            return None;
        };
        Some(DetachedHandshake {
            handshake: state.handshake.take_if(|_| !state.ciphertext.is_empty())?,
            input: mem::take(&mut state.ciphertext),
        })
    }

    pub fn restore_handshake(&mut self, detached: DetachedHandshake) {
        if let State::Handshaking(state) = &mut self.state {
            (state.handshake, state.ciphertext) = (Some(detached.handshake), detached.input);
        }
    }
}

impl Handshaking {
    pub fn new(
        id: ConnectionId,
        client_address: IpAddr,
        client: ClientShare,
        now: Instant,
    ) -> Self {
        Self {
            id,
            client_address,
            handshake_memory: client.reserve_handshake_memory(),
            client,
            handshake: None,
            ciphertext: Vec::new(),
            input_window: InputWindow::default(),
            lengths: OutputLengths::default(),
            started_at: now,
        }
    }

    pub fn get_buffered_length(&self) -> usize {
        self.ciphertext.capacity()
    }

    pub fn handle_client_data(&mut self, ciphertext: &[u8]) -> Transition {
        if self.input_window.accept_data(ciphertext)? {
            self.ciphertext.extend_from_slice(ciphertext);
        }
        Ok(())
    }

    pub fn handle_client_eof(&mut self) {
        self.input_window.has_ended = true;
    }

    pub fn handle_credit(&mut self, drained_length: u64) -> Transition {
        self.lengths.apply_credit(drained_length).map(drop)
    }

    pub fn handle_tick(&mut self, context: &mut Context) -> Transition {
        let timeout = context.environment.site.get_config().request_timeout;
        if context.has_elapsed(self.started_at, timeout) {
            return self.fail("handshake_timeout", context);
        }
        Ok(())
    }

    pub fn poll_action(&self) -> Transition<WorkerAction> {
        if !self.ciphertext.is_empty() {
            let is_first = self.handshake.is_none();
            Ok(WorkerAction::RunHandshake { is_first })
        } else if self.input_window.has_ended {
            Err(CloseReason::Finished)
        } else {
            Ok(WorkerAction::Wait)
        }
    }

    /// Returns the connection's next state if the buffered input completes the handshake.
    pub fn advance(
        &mut self,
        token: u64,
        context: &mut Context,
    ) -> Transition<Option<Established>> {
        let handshake = self.handshake.take().unwrap_or_else(|| {
            self.started_at = context.now;
            Handshake::new(&context.environment.certificates)
        });
        let (output, progress) = handshake.advance(&mem::take(&mut self.ciphertext));
        self.write_records(&output, context);
        match progress {
            HandshakeProgress::Failed(error) => {
                tracing::debug!(client = %self.client_address, error, "handshake failed");
                count_error("handshake_failed");
                Err(CloseReason::Finished)
            }
            HandshakeProgress::Incomplete(_) if self.input_window.is_full() => {
                self.fail("handshake_too_large", context)
            }
            HandshakeProgress::Incomplete(handshake) => {
                let input_length = self.input_window.get_received_length() as usize;
                let memory = handshake.estimate_memory(input_length);
                if !self.handshake_memory.try_resize(memory as u64) {
                    context.peer.count_refusal(Refusal::Memory);
                    return Err(CloseReason::Aborted);
                }
                self.handshake = Some(handshake);
                Ok(None)
            }
            HandshakeProgress::Complete(session) => {
                let transport = Transport::open(self.id, session, self.lengths, token, context);
                let burst_length = compute_burst_length(context.now - self.started_at);
                if let Some(stream) = transport.get_stream() {
                    let handle = &mut context.environment.handle;
                    handle.set_burst_length(stream, burst_length);
                    let permit = OutageReservePermit::new(self.client.clone());
                    handle.limit_outage_reserve(stream, Box::new(permit));
                }
                Ok(Some(Established::new(
                    transport,
                    self.client_address,
                    self.client.clone(),
                    self.input_window,
                    context.now - self.started_at,
                    context.now,
                )))
            }
        }
    }

    /// Closes with an unencrypted alert.
    fn fail<T>(&mut self, cause: &str, context: &mut Context) -> Transition<T> {
        count_error(cause);
        let [level, description] = Alert::HandshakeFailure.to_bytes();
        let record = [ContentType::Alert as u8, 3, 3, 0, 2, level, description];
        self.write_records(&record, context);
        Err(CloseReason::Finished)
    }

    fn write_records(&mut self, records: &[u8], context: &mut Context) {
        for records in records.chunks(MAX_ORIGIN_PAYLOAD) {
            self.lengths.add_raw(records.len());
            let output = &mut context.peer.output;
            output.push(SentKind::Handshake, self.id, OriginFrame::Raw(records));
        }
    }
}
