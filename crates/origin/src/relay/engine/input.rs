//! Dispatches an edge's frames, and admits the connections that they open or attach.

use std::{mem, net::SocketAddr, time::Instant};

use slotmap::Key;
use splitkey_link::frame::{
    Attach, CloseReason, ConnectionId, EdgeFrame, FillDelays, LINK_ID, OPEN_DESCRIPTOR_PING_FLAG,
    OriginFrame, PACKING_PING_FLAG, PADDING_PING_FLAG, RESPONSE_END_PING_FLAG, RESPONSE_END_PONG,
    ReadTime, is_outdated_ping,
};

use super::{Engine, LinkIndex};
use crate::{
    admission::Work,
    connection::{AttachError, Connection, Ending, Established, count_error},
    metrics::{METRICS, SentKind},
    relay::{DRAIN_NOTICE_PERIOD, DRAIN_REQUEST_TIMEOUT, epoch::InputEpoch, link::LinkError},
};

impl Engine {
    /// Whether the link may be read. It may not while its edge leaves a large backlog unread.
    pub fn accepts_input(&self, index: LinkIndex) -> bool {
        self.links[index].has_room_for_input()
    }

    /// Handles the complete frames at the start of `input` and returns their length.
    pub fn receive(
        &mut self,
        index: LinkIndex,
        input: &[u8],
        epoch: InputEpoch,
        now: Instant,
    ) -> Result<usize, LinkError> {
        self.input_epoch = self.input_epoch.max(epoch);
        let link = &mut self.links[index];
        link.received_at = now;

        self.mark_dirty(index);
        let mut rest = input;
        while let Some((id, frame)) = EdgeFrame::decode(&mut rest)? {
            if id != LINK_ID && mem::replace(&mut self.last_input, (index, id)) != (index, id) {
                self.input_count = self.input_count.saturating_add(1);
            }
            let link = &mut self.links[index];
            match (frame, link.connections.get(&id).copied()) {
                (EdgeFrame::Ping(value), _) => {
                    if is_outdated_ping(value) {
                        return Err(LinkError::OutdatedEdge);
                    }
                    link.peer.accepts_open_descriptors |= value & OPEN_DESCRIPTOR_PING_FLAG != 0;
                    if value & PACKING_PING_FLAG != 0 {
                        link.peer.literal_encoder.get_or_insert_default();
                    }
                    link.announce_host_expiry(&self.environment.certificates);
                    link.announce_load(self.load, &self.environment.handle);
                    link.peer
                        .output
                        .push(SentKind::Control, LINK_ID, OriginFrame::Pong(value));
                    if self.is_fleet_large && value & OPEN_DESCRIPTOR_PING_FLAG != 0 {
                        link.announce_idle_allowance();
                    }
                    if value & RESPONSE_END_PING_FLAG != 0
                        && !mem::replace(&mut link.peer.accepts_response_ends, true)
                    {
                        let frame = OriginFrame::Pong(RESPONSE_END_PONG);
                        link.peer.output.push(SentKind::Control, LINK_ID, frame);
                    }
                    if value & PADDING_PING_FLAG != 0 {
                        link.send_padding(now);
                    }
                }
                (EdgeFrame::Timestamp(timestamp), _) => {
                    let frame = OriginFrame::ReadTime(ReadTime {
                        timestamp,
                        ..self.read_time
                    });
                    link.peer.output.push(SentKind::Control, LINK_ID, frame);
                }
                (EdgeFrame::Credit { drained }, _) if id == LINK_ID => {
                    link.peer.fill_report = Some((FillDelays::decode_credit(drained), now))
                }
                (EdgeFrame::Drain, _) => {
                    (link.is_edge_draining, link.peer.is_draining) = (true, true)
                }
                (EdgeFrame::Open { client_address }, _) => {
                    link.announce_load(self.load, &self.environment.handle);
                    link.announce_host_expiry(&self.environment.certificates);
                    self.open_connection(index, id, client_address, now)?
                }
                (EdgeFrame::Attach(request), _) => {
                    self.attach_connection(index, id, request, now)?
                }
                // The frame crossed this origin's Close.
                (_, None) => {}
                (EdgeFrame::Detach, Some(key)) => {
                    self.remove_connection(key, Ending::Detached, now)
                }
                (EdgeFrame::Close, Some(key)) => {
                    self.remove_connection(key, Ending::ClosedByEdge, now)
                }
                (EdgeFrame::DrainConnection, Some(key)) => {
                    self.update(key, now, |connection, _| {
                        connection.update_established(Established::start_drain)
                    })
                }
                (EdgeFrame::ClientEof, Some(key)) => {
                    self.update(key, now, |connection, _| connection.handle_client_eof())
                }
                (EdgeFrame::ClientData(bytes), Some(key)) => {
                    self.update(key, now, |connection, context| {
                        connection.handle_client_data(bytes, context)
                    });
                }
                (EdgeFrame::Credit { drained }, Some(key)) => {
                    self.update(key, now, |connection, context| {
                        connection.handle_credit(drained, context)
                    });
                }
            }
        }
        self.links[index].peer.output.insert_refusals();
        Ok(input.len() - rest.len())
    }

    /// Starts a drain that admits connections until [`Self::announce_successor`] ends that.
    pub(in crate::relay) fn start_request_wait(&mut self, now: Instant) {
        self.last_admission_time = Some(now + DRAIN_REQUEST_TIMEOUT);
        self.start_drain();
    }

    /// Undoes [`Self::start_request_wait`].
    pub(in crate::relay) fn cancel_request_wait(&mut self) {
        (self.environment.is_draining, self.last_admission_time) = (false, None);
        for (_, link) in &mut self.links {
            link.peer.is_draining = link.is_edge_draining;
        }
        self.broadcast_status();
    }

    /// Whether a connection is in its handshake, or awaits a request that its client would not repeat.
    pub(in crate::relay) fn expects_request(&mut self) -> bool {
        self.connections.values_mut().any(|(_, connection)| {
            !connection.is_attached()
                && (connection.get_established()).is_none_or(|state| state.expects_request())
        })
    }

    /// Returns how often, since the last call, a frame belonged to another connection than the one before.
    pub(in crate::relay) fn take_input_count(&mut self) -> u32 {
        mem::take(&mut self.input_count)
    }

    fn open_connection(
        &mut self,
        index: LinkIndex,
        id: ConnectionId,
        client_address: SocketAddr,
        now: Instant,
    ) -> Result<(), LinkError> {
        let link = &mut self.links[index];
        link.register_id(id)?;
        // An edge that has no other origin would go on opening connections, and the drain would never end.
        if self.environment.is_draining
            && now >= *(self.last_admission_time).get_or_insert(now + DRAIN_NOTICE_PERIOD)
        {
            link.peer.output.push_refusal(id);
            return Ok(());
        }
        // A refusal would make the edge try another origin, and hold back the client's neighbours.
        if (self.environment.client_controls.block_list.load()).contains(client_address.ip()) {
            count_error("blocked");
            (link.peer.output).push(
                SentKind::Control,
                id,
                OriginFrame::Close(CloseReason::Aborted),
            );
            return Ok(());
        }
        let client = link.peer.share.get_client_share(client_address.ip());
        let (prefix, edge) = (client.prefix, link.get_edge_index());
        let controller = &mut link.peer.controller;
        controller.report_handshake_delay(self.scheduler.predict_handshake_delay(edge), now);
        let admission = controller.check_work(prefix, &Work::CONNECTION, now);
        match admission.and_then(|()| client.admit_connection(now)) {
            Ok(permit) => {
                controller.record_work(prefix, &Work::CONNECTION);
                let connection = Connection::new(id, client_address.ip(), permit, now);
                link.connections
                    .insert(id, self.connections.insert((index, connection)));
                METRICS.open_connections.inc();
            }
            Err(refusal) => {
                link.peer.count_refusal(refusal);
                link.peer.output.push_refusal(id);
            }
        }
        Ok(())
    }

    fn attach_connection(
        &mut self,
        index: LinkIndex,
        id: ConnectionId,
        request: Attach,
        now: Instant,
    ) -> Result<(), LinkError> {
        let link = &mut self.links[index];
        link.register_id(id)?;
        let (descriptor, permit) =
            match (link.peer).admit_attach(&request, &self.environment.handle, now) {
                Ok(admitted) => admitted,
                // An edge ends a download after 3 s of refusals, but repeats an unanswered attach with backoff.
                Err(AttachError::NoCapacity) if !request.is_optional => return Ok(()),
                Err(_) => {
                    link.peer.output.push_refusal(id);
                    return Ok(());
                }
            };
        let key = self.connections.insert_with_key(|key| {
            let token = key.data().as_ffi();
            (
                index,
                Connection::attach(id, request, descriptor, permit, token, now),
            )
        });
        link.connections.insert(id, key);
        METRICS.open_connections.inc();
        self.update(key, now, |_, _| Ok(()));
        Ok(())
    }
}
