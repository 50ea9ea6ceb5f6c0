//! The sans-I/O state machine of one client connection. [`crate::relay::Engine`] drives it.
//!
//! A connection is [`Handshaking`] and then [`Established`], and only the latter has keys and
//! requests. One that continues another origin's response is [`Attached`] throughout. There is no
//! closed state: a [`Transition`] that fails makes the engine drop it.

mod attached;
mod body;
mod catalog_reads;
mod context;
mod established;
mod frame_queue;
mod handshake;
mod input;
mod outcomes;
mod output;
mod pipeline;
mod push;
mod requests;
mod response_ends;
mod rules;
mod sealing;
mod served;
mod sha256_cache;
mod trace;
mod transport;
mod unread;

use std::{net::IpAddr, sync::Arc, time::Instant};

use splitkey_catalog::FreshState;
use splitkey_link::frame::{Attach, CloseReason, ConnectionId};
use splitkey_tagging::DescriptorUse;

pub use self::sha256_cache::Sha256Cache;
use self::{attached::Attached, handshake::Handshaking};
pub(crate) use self::{
    catalog_reads::Prefetch,
    context::{AttachError, Context, Environment, Peer},
    established::Established,
    frame_queue::FrameQueue,
    input::InputOffset,
    outcomes::Ending,
    output::RecordOutput,
    push::{Lookup, LookupRequest},
    served::ServedBlobs,
    transport::Transport,
};
use crate::{admission::ConnectionPermit, metrics::METRICS};

/// An error closes the connection.
pub(crate) type Transition<T = ()> = Result<T, CloseReason>;

/// What a connection asks its worker to do next.
pub(crate) enum WorkerAction {
    /// For a frame, a tag, a timer tick, or something that it has already asked for.
    Wait,
    /// From now on, and call `complete_barrier` with this end of the input.
    StartBarrier(InputOffset),
    /// And call `complete_majority_barrier` with this end of the input.
    StartMajorityBarrier(InputOffset),
    /// And call `complete_lookup`.
    LookUpBlobs(Vec<LookupRequest>),
    /// On a blocking thread, and call `complete_prefetch`.
    Prefetch(Box<Prefetch>),
    RunHandshake {
        is_first: bool,
    },
    RunBody,
    /// Call `resume` after a short delay.
    Retry,
}

enum State {
    Handshaking(Box<Handshaking>),
    Established(Box<Established>),
    Attached(Box<Attached>),
}

pub(crate) struct Connection {
    pub id: ConnectionId,
    state: State,
    /// The worker owes this connection a turn, a delay or a lookup.
    is_scheduled: bool,
    _permit: ConnectionPermit,
}

impl Connection {
    pub fn new(
        id: ConnectionId,
        client_address: IpAddr,
        permit: ConnectionPermit,
        now: Instant,
    ) -> Self {
        Self {
            id,
            state: State::Handshaking(Box::new(Handshaking::new(
                id,
                client_address,
                permit.get_client().clone(),
                now,
            ))),
            is_scheduled: false,
            _permit: permit,
        }
    }

    /// `token` names this connection to the tag handle.
    pub fn attach(
        id: ConnectionId,
        request: Attach,
        descriptor: DescriptorUse,
        permit: ConnectionPermit,
        token: u64,
        now: Instant,
    ) -> Self {
        let client = permit.get_client().clone();
        Self {
            id,
            state: State::Attached(Box::new(Attached::new(
                id, request, descriptor, client, token, now,
            ))),
            is_scheduled: false,
            _permit: permit,
        }
    }

    #[inline]
    pub fn get_record_output(&mut self) -> Option<&mut RecordOutput> {
        match &mut self.state {
            State::Handshaking(_) => None,
            State::Established(established) => Some(&mut established.transport.output),
            State::Attached(attached) => Some(&mut attached.output),
        }
    }

    /// Returns the address that the edge has stated.
    pub fn get_client_address(&self) -> IpAddr {
        match &self.state {
            State::Handshaking(handshaking) => handshaking.client_address,
            State::Established(established) => established.client_address,
            State::Attached(attached) => attached.get_client_address(),
        }
    }

    /// Whether another origin can continue the response that the connection is emitting.
    pub fn has_descriptor(&self) -> bool {
        match &self.state {
            State::Handshaking(_) => false,
            State::Established(established) => established.has_descriptor(),
            State::Attached(_) => true,
        }
    }

    pub fn is_attached(&self) -> bool {
        matches!(self.state, State::Attached(_))
    }

    /// A `state` of `None` is a failed barrier.
    #[inline]
    pub fn complete_barrier(
        &mut self,
        end: InputOffset,
        state: Option<&Arc<FreshState>>,
        context: &mut Context,
    ) -> Transition {
        // The state of a cluster that the edge does not follow proves nothing about the site.
        let expected_cluster = &context.peer.identity.expected_cluster;
        let state = state.filter(|state| state.check_cluster(expected_cluster).is_ok());
        match &mut self.state {
            State::Handshaking(_) => Ok(()),
            State::Established(established) => established.complete_barrier(end, state, context),
            State::Attached(attached) => attached.complete_barrier(state.map(Arc::as_ref), context),
        }
    }

    pub fn complete_lookup(&mut self, lookups: &[Lookup], context: &mut Context) -> Transition {
        self.is_scheduled = false;
        match &mut self.state {
            State::Handshaking(_) => Ok(()),
            State::Established(established) => established.complete_lookup(lookups, context),
            State::Attached(attached) => attached.complete_lookup(lookups[0].is_present, context),
        }
    }

    #[inline]
    pub fn get_established(&mut self) -> Option<&mut Established> {
        match &mut self.state {
            State::Handshaking(_) | State::Attached(_) => None,
            State::Established(established) => Some(established),
        }
    }

    /// Applies `transition` if the handshake is complete.
    #[inline]
    pub fn update_established(
        &mut self,
        transition: impl FnOnce(&mut Established) -> Transition,
    ) -> Transition {
        self.get_established().map_or(Ok(()), transition)
    }

    /// Like [`Self::update_established`], for the call that a [`WorkerAction`] asked for.
    pub fn run_scheduled(
        &mut self,
        transition: impl FnOnce(&mut Established) -> Transition,
    ) -> Transition {
        self.is_scheduled = false;
        self.update_established(transition)
    }

    pub fn get_buffered_length(&self) -> usize {
        match &self.state {
            State::Handshaking(handshaking) => handshaking.get_buffered_length(),
            State::Established(established) => established.get_buffered_length(),
            State::Attached(_) => 0,
        }
    }

    pub fn handle_client_data(&mut self, ciphertext: &[u8], context: &mut Context) -> Transition {
        match &mut self.state {
            State::Handshaking(handshaking) => handshaking.handle_client_data(ciphertext),
            State::Established(established) => established.handle_client_data(ciphertext, context),
            State::Attached(_) => Ok(()),
        }
    }

    pub fn handle_client_eof(&mut self) -> Transition {
        match &mut self.state {
            State::Handshaking(handshaking) => handshaking.handle_client_eof(),
            State::Established(established) => established.handle_client_eof(),
            State::Attached(_) => {}
        }
        Ok(())
    }

    pub fn handle_credit(&mut self, drained_length: u64, context: &mut Context) -> Transition {
        match &mut self.state {
            State::Handshaking(handshaking) => handshaking.handle_credit(drained_length),
            State::Established(established) => established.handle_credit(drained_length, context),
            State::Attached(attached) => attached.handle_credit(drained_length, context),
        }
    }

    /// Gives the buffered input to the TLS library. `token` names this connection to the tag handle.
    pub fn run_handshake(&mut self, token: u64, context: &mut Context) -> Transition {
        self.is_scheduled = false;
        if let State::Handshaking(handshaking) = &mut self.state
            && let Some(established) = handshaking.advance(token, context)?
        {
            self.state = State::Established(Box::new(established));
            // The client's first records may have followed its Finished message.
            return self.update_established(|established| established.read_records(&[], context));
        }
        Ok(())
    }

    /// Applies the timeouts.
    pub fn handle_tick(&mut self, context: &mut Context) -> Transition {
        match &mut self.state {
            // The wait for a turn is not the client's delay.
            State::Handshaking(_) if self.is_scheduled => Ok(()),
            State::Handshaking(handshaking) => handshaking.handle_tick(context),
            State::Established(established) => established.handle_tick(context),
            State::Attached(attached) => attached.handle_tick(context),
        }
    }

    /// Makes the transitions that need no outside event. The worker calls it after every other method.
    pub fn poll_action(&mut self, context: &mut Context) -> Transition<WorkerAction> {
        if self.is_scheduled {
            return Ok(WorkerAction::Wait);
        }
        let action = match &mut self.state {
            State::Handshaking(handshaking) => handshaking.poll_action()?,
            State::Established(established) => established.poll_action(context)?,
            State::Attached(attached) => attached.poll_action(context)?,
        };
        self.is_scheduled = !matches!(action, WorkerAction::Wait | WorkerAction::StartBarrier(_));
        Ok(action)
    }

    /// Gives each response that has not ended its outcome, and discards the connection's keys.
    pub fn close(self, ending: Ending, context: &mut Context) {
        match self.state {
            State::Handshaking(_) => {}
            State::Established(mut established) => {
                established.record_ending(ending, context);
                established.transport.close(&mut context.environment.handle);
            }
            State::Attached(attached) => attached.close(ending, context),
        }
    }
}

pub(crate) fn count_error(cause: &str) {
    METRICS.connection_errors.with_label_values(&[cause]).inc();
}

/// Closes a connection without an alert, and counts `cause`.
pub(crate) fn abort<T>(cause: &str) -> Transition<T> {
    count_error(cause);
    Err(CloseReason::Aborted)
}
