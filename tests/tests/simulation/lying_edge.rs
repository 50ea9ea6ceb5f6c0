//! An edge that sends any frames it likes to three origins, which share descriptors.

use std::{
    collections::BTreeMap,
    io::{Read, Write},
    net::Ipv4Addr,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use openssl::ssl::{ShutdownState, SslStream};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_catalog::FreshState;
use splitkey_harness::{
    Mode,
    http::{ResponseHead, format_request},
    tls::{MemoryTransport, create_session},
};
use splitkey_link::{
    PeerIdentity,
    frame::{
        Attach, CloseReason, DescriptorId, EdgeFrame, LINK_ID, OPEN_DESCRIPTOR_PING_FLAG,
        OriginFrame, RELEASE_PING_FLAGS,
    },
};
use splitkey_origin::{
    admission::AdmissionConfig,
    relay::{Engine, InputClock},
};
use splitkey_record::{
    ContentType, EncryptionKey, PlainRecord, RecordEncryptor, encrypt_records, split_into_records,
};
use splitkey_tagging::{DescriptorSender, Tagging, TaggingConfig};

use crate::{
    LARGE_FILE, SECOND, run_seeds, run_seeds_with,
    site::{FILE_SIZES, Site},
};

const ORIGIN_COUNT: usize = 3;
const TICK: Duration = Duration::from_millis(500);
/// Each origin has a link to the client's edge, and one to an edge that colludes with it.
const OWN_LINK: usize = 0;
const OTHER_EDGES_LINK: usize = 1;
/// The index of the connection that ran the handshake, at origin 0.
const HOME: usize = 0;

#[derive(Clone, PartialEq)]
struct Record {
    content_type: u8,
    plaintext: Bytes,
    tag: Vec<u8>,
}

struct Origin {
    engine: Engine,
    tagging: Tagging,
    /// With the receiver's index.
    senders: Vec<(usize, DescriptorSender)>,
    /// What its barriers return.
    state: Option<Arc<FreshState>>,
}

/// Its ID is its index plus 1.
#[derive(Default)]
struct Connection {
    origin_index: usize,
    link_index: usize,
    /// The sequence number of its next record, less 1.
    next_sequence: u64,
    /// The greatest credit that its origin accepts.
    received_length: u64,
    record_count: u64,
    /// Like `next_sequence`, for the end of the descriptor to which it is attached.
    end_sequence: Option<u64>,
    is_attached: bool,
    close_reason: Option<CloseReason>,
}

/// The ID, the key in [`LyingEdge::records`] of record 0, and the record count.
type Descriptor = (DescriptorId, u64, u64);

struct LyingEdge<'a> {
    site: &'a Site,
    admission: AdmissionConfig,
    random: StdRng,
    now: Instant,
    clock: InputClock,
    origins: Vec<Origin>,
    connections: Vec<Connection>,
    client: SslStream<MemoryTransport>,
    key: Option<(RecordEncryptor, usize)>,
    /// The final one.
    descriptor: Option<Descriptor>,
    open_descriptors: Vec<Descriptor>,
    /// Everything that any origin has tagged.
    records: BTreeMap<u64, Record>,
}

impl<'a> LyingEdge<'a> {
    /// Runs a handshake with origin 0.
    fn connect(site: &'a Site, seed: u64, admission: AdmissionConfig) -> Result<Self> {
        let mode = [Mode::Sha1, Mode::Sha256][seed as usize % 2];
        let session = create_session(&site.client_contexts[mode as usize], "localhost")?;
        let mut edge = Self {
            site,
            admission,
            random: StdRng::seed_from_u64(seed),
            now: Instant::now(),
            clock: InputClock::default(),
            origins: Vec::new(),
            connections: vec![Connection::default()],
            client: SslStream::new(session, MemoryTransport::default())?,
            key: None,
            descriptor: None,
            open_descriptors: Vec::new(),
            records: BTreeMap::new(),
        };
        edge.origins = (0..ORIGIN_COUNT)
            .map(|index| edge.create_origin(index))
            .collect::<Result<_>>()?;
        edge.send_link_frame(0, OWN_LINK, LINK_ID, EdgeFrame::Ping(RELEASE_PING_FLAGS))?;
        let client_address = (Ipv4Addr::LOCALHOST, 1).into();
        edge.send_frame(HOME, EdgeFrame::Open { client_address })?;
        while edge.client.connect().is_err() {
            ensure!(
                edge.connections[HOME].close_reason.is_none(),
                "the handshake failed"
            );
            edge.flush_client()?;
        }
        Ok(edge)
    }

    /// Returns when every origin holds the descriptor of a download of the large file.
    fn start_download(site: &'a Site, seed: u64, admission: AdmissionConfig) -> Result<Self> {
        let mut edge = Self::connect(site, seed, admission)?;
        edge.send_request(LARGE_FILE, &[("Connection", "close")])?;
        edge.run_step(TICK)?;
        Ok(edge)
    }

    fn create_origin(&self, index: usize) -> Result<Origin> {
        let dependencies = self.site.create_dependencies(&self.admission)?;
        let mut engine = Engine::new(&dependencies, Waker::noop().clone(), self.now)?;
        let identity = self.site.edge_identity.clone();
        engine.add_link(identity.clone(), self.now);
        engine.add_link(
            PeerIdentity {
                name: "other".into(),
                ..identity
            },
            self.now,
        );
        let receivers = (0..ORIGIN_COUNT).filter(|other| *other != index);
        let table = dependencies.tagging.get_descriptors();
        Ok(Origin {
            engine,
            senders: receivers
                .map(|other| (other, table.create_sender()))
                .collect(),
            tagging: dependencies.tagging,
            state: Some(self.site.states[0].clone()),
        })
    }

    fn send_link_frame(
        &mut self,
        origin_index: usize,
        link_index: usize,
        id: u64,
        frame: EdgeFrame,
    ) -> Result<()> {
        let mut bytes = Vec::new();
        let ((), epoch) = self.clock.read_input(|| frame.encode(id, &mut bytes));
        (self.origins[origin_index].engine).receive(link_index, &bytes, epoch, self.now)?;
        Ok(())
    }

    fn send_frame(&mut self, index: usize, frame: EdgeFrame) -> Result<()> {
        let Connection {
            origin_index,
            link_index,
            ..
        } = self.connections[index];
        self.send_link_frame(origin_index, link_index, index as u64 + 1, frame)
    }

    fn send_full_credit(&mut self, index: usize) -> Result<()> {
        let drained = self.connections[index].received_length;
        self.send_frame(index, EdgeFrame::Credit { drained })
    }

    fn send_invalid_record(&mut self, index: usize) -> Result<()> {
        let record = [&[23, 3, 3, 0, 64][..], &[0; 64]].concat();
        self.send_frame(index, EdgeFrame::ClientData(&record))
    }

    fn drain_connection(&mut self, index: usize) -> Result<()> {
        while self.connections[index].close_reason.is_none() {
            self.send_full_credit(index)?;
            self.run_step(TICK)?;
        }
        ensure!(self.connections[index].close_reason == Some(CloseReason::Finished));
        Ok(())
    }

    fn flush_client(&mut self) -> Result<()> {
        let bytes = std::mem::take(&mut self.client.get_mut().output);
        self.send_frame(HOME, EdgeFrame::ClientData(&bytes))?;
        self.run_step(Duration::ZERO)
    }

    fn send_request(&mut self, file_index: usize, headers: &[(&str, &str)]) -> Result<()> {
        let request = format_request("GET", &format!("/{file_index}"), "localhost", headers);
        self.client.write_all(request.as_bytes())?;
        self.flush_client()
    }

    /// Returns the new connection's index.
    fn attach(
        &mut self,
        origin_index: usize,
        link_index: usize,
        record_index: u64,
        queued_length: u64,
    ) -> Result<usize> {
        let index = self.send_attach(origin_index, link_index, record_index, queued_length)?;
        self.run_step(Duration::ZERO)?;
        Ok(index)
    }

    /// Like [`Self::attach`], and leaves the origin waiting for its barrier.
    fn send_attach(
        &mut self,
        origin_index: usize,
        link_index: usize,
        record_index: u64,
        queued_length: u64,
    ) -> Result<usize> {
        let descriptor = self.descriptor.context("there is no descriptor")?;
        self.send_attach_for(
            descriptor,
            origin_index,
            link_index,
            record_index,
            queued_length,
        )
    }

    fn send_attach_for(
        &mut self,
        (id, first_sequence, record_count): Descriptor,
        origin_index: usize,
        link_index: usize,
        record_index: u64,
        queued_length: u64,
    ) -> Result<usize> {
        let index = self.connections.len();
        self.connections.push(Connection {
            origin_index,
            link_index,
            next_sequence: first_sequence.saturating_add(record_index),
            end_sequence: Some(first_sequence + record_count),
            received_length: queued_length,
            ..Connection::default()
        });
        let attach = Attach {
            id,
            record_index,
            queued_length,
            bytes_per_second: self.draw_claim(),
            is_optional: false,
        };
        self.send_frame(index, EdgeFrame::Attach(attach))?;
        Ok(index)
    }

    /// Attaches to origin 1, and returns how it closed the connection if it tagged nothing.
    fn get_rejection(
        &mut self,
        link_index: usize,
        record_index: u64,
    ) -> Result<Option<CloseReason>> {
        let index = self.attach(1, link_index, record_index, 0)?;
        self.send_frame(index, EdgeFrame::Detach)?;
        let connection = &self.connections[index];
        Ok(connection
            .close_reason
            .filter(|_| connection.record_count == 0))
    }

    /// Every order of magnitude is equally likely.
    fn draw_claim(&mut self) -> u64 {
        self.random.random::<u64>() >> self.random.random_range(0..64)
    }

    fn count_holders(&self) -> usize {
        let tables = self
            .origins
            .iter()
            .map(|origin| origin.tagging.get_descriptors());
        tables.map(|table| table.count_descriptors()).sum()
    }

    fn run_step(&mut self, duration: Duration) -> Result<()> {
        self.now += duration;
        for index in 0..ORIGIN_COUNT {
            self.run_origin(index)?;
            let mut senders = std::mem::take(&mut self.origins[index].senders);
            for (receiver_index, sender) in &mut senders {
                let receiver = self.origins[*receiver_index].tagging.get_descriptors();
                while let Some(update) = sender.create_update(self.now)
                    && sender.handle_reply(Some(receiver.apply_update(update, self.now)))
                {
                }
            }
            self.origins[index].senders = senders;
        }
        Ok(())
    }

    fn run_origin(&mut self, index: usize) -> Result<()> {
        let (
            now,
            Origin {
                engine,
                tagging,
                state,
                ..
            },
        ) = (self.now, &mut self.origins[index]);
        if let Some(batch) = engine.take_barrier_batch() {
            let mut barrier = self
                .clock
                .start_barrier(|| std::future::ready(state.clone()));
            ensure!(
                barrier.add_batch(batch).is_ok(),
                "a new barrier refused its batch"
            );
            if let Poll::Ready(barrier) =
                barrier.poll_finish(&mut Context::from_waker(Waker::noop()))
            {
                engine.complete_barrier(barrier, now);
            }
        }
        while let Some(batch) = engine.take_lookup_batch() {
            let (sender, receiver) = std::sync::mpsc::channel();
            batch.run(move |results, _| sender.send(results).unwrap());
            let results = receiver.recv().unwrap();
            engine.complete_lookups(results, now);
        }
        // A descriptor must be right whichever loads and tasks are unfinished.
        while {
            engine.run(now);
            tagging.run_background_work(now) && self.random.random_bool(0.7)
        } {}
        engine.handle_timeout(now);
        tagging
            .get_descriptors()
            .advance_time(&Default::default(), now);
        let mut bytes = Vec::new();
        for link_index in [OWN_LINK, OTHER_EDGES_LINK] {
            engine.send_output(link_index, usize::MAX, now, |output| {
                bytes.extend_from_slice(output)
            });
        }
        let mut input = &bytes[..];
        while let Some((id, frame)) = OriginFrame::decode(&mut input)? {
            if id != LINK_ID {
                self.handle_frame(id as usize - 1, frame)?;
            }
        }
        Ok(())
    }

    fn handle_frame(&mut self, index: usize, frame: OriginFrame) -> Result<()> {
        let connection = &mut self.connections[index];
        match frame {
            OriginFrame::Raw(bytes) => {
                connection.received_length += bytes.len() as u64;
                self.client.get_mut().input.extend(bytes);
            }
            OriginFrame::KeyGrant { key, tag_length } => {
                let encryptor = RecordEncryptor::new(EncryptionKey::from_bytes(*key));
                ensure!(
                    self.key.replace((encryptor, tag_length.into())).is_none(),
                    "second KeyGrant"
                );
            }
            OriginFrame::Descriptor {
                id,
                record_count,
                is_final: false,
            } => {
                (self.open_descriptors).push((id, connection.next_sequence, record_count));
            }
            OriginFrame::Descriptor {
                id, record_count, ..
            } => {
                let descriptor = (id, connection.next_sequence, record_count);
                ensure!(
                    self.descriptor.replace(descriptor).is_none(),
                    "second Descriptor"
                );
            }
            OriginFrame::Literal {
                content_type,
                tag,
                plaintext,
            } => {
                self.add_record(index, content_type, Bytes::copy_from_slice(plaintext), tag)?;
            }
            OriginFrame::Splice(splice) => {
                let tags = splice
                    .tags
                    .chunks(self.key.as_ref().context("no KeyGrant")?.1);
                let ranges =
                    split_into_records(splice.offset..splice.offset + u64::from(splice.length));
                for (range, tag) in ranges.zip(tags) {
                    let plaintext = self.site.contents[&splice.blob]
                        .slice(range.start as usize..range.end as usize);
                    self.add_record(index, ContentType::ApplicationData as u8, plaintext, tag)?;
                }
            }
            OriginFrame::Attached => connection.is_attached = true,
            OriginFrame::Close(reason) => connection.close_reason = Some(reason),
            _ => {}
        }
        Ok(())
    }

    /// Checks the invariant. Equal tags prove that two origins used the same sequence number.
    fn add_record(
        &mut self,
        index: usize,
        content_type: u8,
        plaintext: Bytes,
        tag: &[u8],
    ) -> Result<()> {
        let connection = &mut self.connections[index];
        let sequence = connection.next_sequence;
        ensure!(
            self.descriptor
                .is_none_or(|(_, first, count)| sequence < first + count),
            "connection {index} has a record after close_notify"
        );
        ensure!(
            connection.end_sequence.is_none_or(|end| sequence < end),
            "connection {index} has a record after its descriptor"
        );
        connection.next_sequence += 1;
        connection.record_count += 1;
        connection.received_length = connection
            .received_length
            .saturating_add(plaintext.len() as u64);
        let record = Record {
            content_type,
            plaintext,
            tag: tag.into(),
        };
        ensure!(
            *self
                .records
                .entry(sequence)
                .or_insert_with(|| record.clone())
                == record,
            "connection {index} has a second plaintext or tag for record {sequence}"
        );
        Ok(())
    }

    fn take_random_action(&mut self) -> Result<()> {
        let (_, _, record_count) = self.descriptor.context("there is no descriptor")?;
        let origin_index = self.random.random_range(0..ORIGIN_COUNT);
        let index = self.random.random_range(0..self.connections.len());
        let claim = self.draw_claim();
        match self.random.random_range(0..14) {
            0..4 => {
                let record_index = self.random.random_range(0..=record_count);
                self.attach(origin_index, OWN_LINK, record_index, claim % 3 * 500_000)?;
            }
            4 => drop(self.attach(origin_index, OWN_LINK, claim, 0)?),
            5 => drop(self.attach(origin_index, OWN_LINK, claim % record_count, claim)?),
            6..8 => self.send_full_credit(index)?,
            8 => self.send_frame(index, EdgeFrame::Credit { drained: claim })?,
            9 => self.send_frame(index, EdgeFrame::Detach)?,
            // On an open connection these cause a response, a fatal alert and close_notify.
            10 => self.send_request(claim as usize % FILE_SIZES.len(), &[])?,
            11 => self.send_invalid_record(index)?,
            12 => self.send_frame(index, EdgeFrame::ClientEof)?,
            _ if origin_index < 2 => {
                self.origins[origin_index] = self.create_origin(origin_index)?
            }
            _ => {}
        }
        let duration = TICK.mul_f64(self.random.random());
        self.run_step(duration)
    }

    /// Makes the home use later sequence numbers while holders tag its open descriptors.
    fn take_random_open_action(&mut self) -> Result<()> {
        let (claim, origin_index) = (self.draw_claim(), self.random.random_range(0..ORIGIN_COUNT));
        let index = self.random.random_range(0..self.connections.len());
        match (self.random.random_range(0..40), self.open_descriptors.len()) {
            (0..14, count @ 1..) => {
                let descriptor =
                    self.open_descriptors[count - 1 - self.random.random_range(0..count.min(2))];
                let record_index = match self.random.random_range(0..4) {
                    0 => claim,
                    1 => descriptor.2 - 1,
                    _ => self.random.random_range(0..=descriptor.2),
                };
                self.send_attach_for(descriptor, origin_index, OWN_LINK, record_index, 0)?;
            }
            (14..20, _) => self.send_full_credit(HOME)?,
            (20..26, _) => self.send_full_credit(index)?,
            (26..34, _) => self.send_random_request()?,
            // These make the home queue an alert or a 503, or end without either.
            (34, _) if claim % 4 == 0 => self.send_invalid_record(HOME)?,
            (35, _) if claim % 4 == 0 => self.send_frame(HOME, EdgeFrame::ClientEof)?,
            (36, _) if claim % 4 == 0 => self.origins[0].engine.start_drain(),
            (37, _) if claim % 4 == 0 => self.origins[0].state = None,
            (38, _) if origin_index > 0 => {
                self.origins[origin_index] = self.create_origin(origin_index)?
            }
            _ => {}
        }
        let duration = TICK.mul_f64(self.random.random());
        self.run_step(duration)
    }

    /// Ranges end at or next to a boundary of records or chunks, and are followed by any kind of output.
    fn send_random_request(&mut self) -> Result<()> {
        let [start, end] = [0, 20 << 18].map(|base: u64| {
            base + [1 << 14, 1 << 18][self.random.random_range(0..2)] - 1
                + self.random.random_range(0..3)
        });
        let suffix = ["", ",5900000-5900009"][self.random.random_range(0..2)];
        let range = format!("bytes={start}-{}{suffix}", end - 1);
        match self.random.random_range(0..6) {
            0..3 => self.send_request(LARGE_FILE, &[("User-Agent", "zsync"), ("Range", &range)]),
            3 => {
                let headers = [
                    ("User-Agent", "Python-urllib/3.11"),
                    ("Accept-Encoding", "identity"),
                ];
                self.send_request(LARGE_FILE, &headers)
            }
            4 => self.send_request(LARGE_FILE, &[("If-None-Match", "*")]),
            _ => {
                let file_index = self.random.random_range(0..=FILE_SIZES.len());
                self.send_request(file_index, &[])
            }
        }
    }

    /// Gives the client every record, and returns what it accepts before close_notify.
    fn deliver_records(&mut self) -> Result<Vec<u8>> {
        let (encryptor, _) = self.key.as_ref().context("no KeyGrant")?;
        let mut wire = vec![0; self.records.len() * (17 << 10)];
        let records = self.records.values().map(|record| PlainRecord {
            encryptor,
            content_type: ContentType::from_byte(record.content_type)
                .expect("a valid content type"),
            plaintext: &record.plaintext,
            tag: &record.tag,
        });
        let length = encrypt_records(records, &mut wire);
        self.client.get_mut().input.extend(&wire[..length]);
        let mut plaintext = Vec::new();
        self.client.read_to_end(&mut plaintext)?;
        ensure!(
            self.client.get_shutdown().contains(ShutdownState::RECEIVED),
            "no close_notify"
        );
        Ok(plaintext)
    }
}

#[test]
fn no_claim_obtains_a_second_plaintext_for_a_sequence_number() -> Result<()> {
    run_seeds(48, |site, seed| {
        let mut edge = LyingEdge::connect(site, seed, AdmissionConfig::default())?;
        let start = edge.random.random_range(100_000..600_000);
        let (range, multipart_range) = (
            format!("bytes={start}-"),
            format!("bytes=9-40000,{start}-5900000,-77"),
        );
        let (headers, expected_header): (&[_], _) = match seed / 2 % 4 {
            0 => (&[("User-Agent", "zsync")], "content-length"),
            1 => (
                &[("User-Agent", "zsync"), ("Range", &*range)],
                "content-range",
            ),
            2 => (
                &[("User-Agent", "zsync"), ("Range", &*multipart_range)],
                "content-length",
            ),
            _ => (
                &[
                    ("User-Agent", "Python-urllib/3.11"),
                    ("Accept-Encoding", "identity"),
                ],
                "transfer-encoding",
            ),
        };
        edge.send_request(LARGE_FILE, &[headers, &[("Connection", "close")]].concat())?;
        let has_credit = edge.random.random();
        if has_credit {
            edge.send_full_credit(HOME)?;
        }
        edge.run_step(TICK)?;
        // After a full credit, the home may tag the whole response and need no descriptor.
        let index = if has_credit && edge.descriptor.is_none() {
            HOME
        } else {
            // No action reaches this connection, so origin 2 keeps the descriptor even if another origin
            // finishes the download.
            edge.attach(2, OWN_LINK, 0, 1 << 40)?;
            edge.connections[1].link_index = OTHER_EDGES_LINK;
            for _ in 0..25 {
                edge.take_random_action()?;
            }

            edge.attach(2, OWN_LINK, 0, 0)?
        };
        edge.drain_connection(index)?;
        let response = edge.deliver_records()?;
        let (head, head_length) = ResponseHead::parse(&response)?.context("incomplete head")?;
        ensure!(
            head.get_header(expected_header).is_some(),
            "no field {expected_header}"
        );
        let (body, content) = (
            &response[head_length..],
            &site.contents[&site.blobs[0][LARGE_FILE]],
        );
        let is_complete = match seed / 2 % 4 {
            0 => body == content,
            1 => body == &content[start..],
            2 => body.len() as u64 == head.get_body_length()?,
            _ => body.ends_with(&[content, &b"\r\n0\r\n\r\n"[..]].concat()),
        };
        ensure!(is_complete, "wrong body of {} bytes", body.len());
        Ok(())
    })
}

/// Returns an edge that asks for open descriptors, after the home has shared the large file.
fn start_open_download(site: &Site, seed: u64) -> Result<LyingEdge<'_>> {
    let mut edge = LyingEdge::connect(site, seed, AdmissionConfig::default())?;
    let ping = EdgeFrame::Ping(RELEASE_PING_FLAGS | OPEN_DESCRIPTOR_PING_FLAG);
    edge.send_link_frame(0, OWN_LINK, LINK_ID, ping)?;
    edge.send_request(LARGE_FILE, &[])?;
    edge.run_step(TICK)?;
    ensure!(edge.open_descriptors.len() == 1 && edge.count_holders() == ORIGIN_COUNT);
    Ok(edge)
}

#[test]
fn home_and_holders_of_open_descriptors_give_no_sequence_number_a_second_plaintext() -> Result<()> {
    run_seeds(48, |site, seed| {
        let mut edge = start_open_download(site, seed)?;
        for _ in 0..100 {
            edge.take_random_open_action()?;
        }
        edge.send_frame(HOME, EdgeFrame::ClientEof)?;
        // Every connection tags all that it can, so that the records are compared.
        while (edge.connections.iter())
            .any(|connection| connection.close_reason.is_none() && connection.origin_index == 0)
        {
            (0..edge.connections.len()).try_for_each(|index| edge.send_full_credit(index))?;
            edge.run_step(TICK)?;
        }
        if edge.connections[HOME].close_reason == Some(CloseReason::Finished)
            && (edge.records.values().next_back())
                .is_some_and(|record| record.plaintext[..] == [1, 0])
        {
            edge.deliver_records()?;
        }
        Ok(())
    })
}

#[test]
fn open_descriptor_lasts_until_its_credit_and_its_expiry_does_not_end_the_connection() -> Result<()>
{
    run_seeds(3, |site, seed| {
        let mut edge = start_open_download(site, seed)?;
        let (_, first_sequence, record_count) = edge.open_descriptors[0];
        match seed % 3 {
            0 => {
                while edge.connections[HOME].next_sequence < first_sequence + record_count {
                    edge.send_full_credit(HOME)?;
                    edge.run_step(TICK)?;
                }
                edge.run_step(4 * TICK)?;
                assert_eq!(edge.count_holders(), ORIGIN_COUNT);
                edge.send_full_credit(HOME)?;
                edge.run_step(4 * TICK)?;
            }
            1 => {
                for drained in 1..90 {
                    edge.send_frame(HOME, EdgeFrame::Credit { drained })?;
                    edge.run_step(60 * SECOND)?;
                }
            }
            _ => {
                edge.send_invalid_record(HOME)?;
                edge.run_step(TICK)?;
            }
        }
        let expected_reason = (seed % 3 == 2).then_some(CloseReason::Aborted);
        assert_eq!(
            (edge.count_holders(), edge.connections[HOME].close_reason),
            (0, expected_reason)
        );
        Ok(())
    })
}

#[test]
fn holder_tags_nothing_past_the_end_for_another_edge_or_without_a_barrier() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut edge = LyingEdge::start_download(site, seed, AdmissionConfig::default())?;
        let (_, _, record_count) = edge.descriptor.context("there is no descriptor")?;
        assert_eq!(edge.get_rejection(OWN_LINK, 0)?, None);
        assert_eq!(
            edge.get_rejection(OWN_LINK, record_count)?,
            Some(CloseReason::Aborted)
        );
        assert_eq!(
            edge.get_rejection(OTHER_EDGES_LINK, 0)?,
            Some(CloseReason::Refused)
        );
        edge.origins[1].state = None;
        assert_eq!(edge.get_rejection(OWN_LINK, 0)?, Some(CloseReason::Refused));
        edge.origins[1].state = Some(site.revoked_state.clone());
        assert_eq!(edge.get_rejection(OWN_LINK, 0)?, Some(CloseReason::Aborted));
        Ok(())
    })
}

#[test]
fn only_the_end_of_the_download_or_a_long_disuse_drops_a_descriptor() -> Result<()> {
    run_seeds(5, |site, seed| {
        let mut edge = LyingEdge::start_download(site, seed, AdmissionConfig::default())?;
        match seed % 5 {
            0 => edge.send_frame(HOME, EdgeFrame::Close)?,
            1 => edge.send_frame(HOME, EdgeFrame::Detach)?,
            2 => edge.send_frame(HOME, EdgeFrame::Credit { drained: u64::MAX })?,
            3 => {
                edge.origins[0].engine.remove_link(OWN_LINK);
                edge.origins[0]
                    .engine
                    .add_link(site.edge_identity.clone(), edge.now);
            }
            // `http.send_timeout` ends the connection.
            _ => {}
        }
        edge.run_step(420 * SECOND)?;
        assert_eq!(
            edge.count_holders(),
            if seed % 5 == 0 { 0 } else { ORIGIN_COUNT }
        );
        let record_count = edge.connections[HOME].record_count;
        edge.send_full_credit(HOME)?;
        edge.run_step(200 * SECOND)?;
        assert_eq!(
            (edge.count_holders(), edge.connections[HOME].record_count),
            (0, record_count)
        );
        Ok(())
    })
}

#[test]
fn descriptor_that_an_edge_keeps_in_use_lasts_only_until_its_expiry() -> Result<()> {
    run_seeds(2, |site, seed| {
        let mut edge = LyingEdge::start_download(site, seed, AdmissionConfig::default())?;
        let mut index = HOME;
        let mut minute_count = 0;
        while edge.connections[index].close_reason.is_none() && minute_count < 200 {
            assert_eq!(edge.count_holders(), ORIGIN_COUNT);
            // Neither a move nor a copy to a restarted origin extends it.
            if seed % 2 == 1 && minute_count % 20 == 19 {
                let origin_index = (edge.connections[index].origin_index + 1) % ORIGIN_COUNT;
                edge.origins[origin_index] = edge.create_origin(origin_index)?;
                edge.send_frame(index, EdgeFrame::Detach)?;
                edge.run_step(Duration::ZERO)?;
                index = edge.attach(origin_index, OWN_LINK, 0, 1000)?;
            }
            minute_count += 1;
            edge.send_frame(
                index,
                EdgeFrame::Credit {
                    drained: minute_count,
                },
            )?;
            edge.run_step(60 * SECOND)?;
        }
        // One hour, and 6 MB at 4 kB/s.
        assert_eq!(minute_count, 85);
        assert_eq!(edge.count_holders(), 0);
        Ok(())
    })
}

#[test]
fn repeated_attaches_are_charged_as_handshakes() -> Result<()> {
    run_seeds(1, |site, seed| {
        let admission = AdmissionConfig {
            handshakes_per_second: 10,
            ..AdmissionConfig::default()
        };
        let mut edge = LyingEdge::start_download(site, seed, admission)?;
        let mut accepted_count = 0;
        let try_attach = |edge: &mut LyingEdge| {
            let rejection = edge.get_rejection(OWN_LINK, 0)?;
            ensure!(rejection.is_none(), "{rejection:?} would end the download");
            Ok(edge
                .connections
                .last()
                .is_some_and(|connection| connection.is_attached))
        };
        while accepted_count < 200 && try_attach(&mut edge)? {
            accepted_count += 1;
        }
        assert!((5..60).contains(&accepted_count), "{accepted_count}");
        edge.run_step(10 * SECOND)?;
        assert!(try_attach(&mut edge)?);
        Ok(())
    })
}

#[test]
fn attaches_are_charged_for_the_parts_of_their_response() -> Result<()> {
    run_seeds(1, |site, seed| {
        let admission = AdmissionConfig {
            connection_memory: "4 MiB".parse().unwrap(),
            ..AdmissionConfig::default()
        };
        let mut edge = LyingEdge::connect(site, seed, admission)?;
        let range = format!("bytes=0-5900000{}", ",0-0".repeat(511));
        edge.send_request(LARGE_FILE, &[("Range", &range), ("Connection", "close")])?;
        edge.run_step(TICK)?;
        for _ in 0..40 {
            edge.attach(1, OWN_LINK, 0, 1 << 40)?;
        }
        let open_count = (edge.connections[HOME + 1..].iter())
            .filter(|connection| connection.is_attached && connection.close_reason.is_none())
            .count();
        // Each has over 256 KiB of parts.
        assert!((4..16).contains(&open_count), "{open_count}");
        Ok(())
    })
}

/// The home and the holders all tag up to close_notify, so every record is compared.
#[test]
fn drain_seals_a_running_response_after_earlier_ones_with_the_records_of_its_home() -> Result<()> {
    let config = TaggingConfig {
        outage_reserve: Duration::ZERO,
        max_lookahead: "2 MiB".parse().unwrap(),
        ..TaggingConfig::default()
    };
    run_seeds_with(config, 48, |site, seed| {
        let mut edge = LyingEdge::connect(site, seed, AdmissionConfig::default())?;
        for file_index in 0..seed as usize % 3 {
            edge.send_request(file_index, &[])?;
            for _ in 0..4 {
                edge.run_step(TICK)?;
                edge.send_full_credit(HOME)?;
            }
        }
        // At or next to a boundary of records or chunks.
        let [start, end] = [0, 20 << 18].map(|base: u64| {
            let unit = [1 << 14, 1 << 18][edge.random.random_range(0..2)];
            base + unit - 1 + edge.random.random_range(0..3)
        });
        let prefix = ["", "0-0,1000-9999,"][seed as usize / 2 % 2];
        let range = format!("bytes={prefix}{start}-{}", end - 1);
        edge.send_request(LARGE_FILE, &[("User-Agent", "zsync"), ("Range", &range)])?;
        let mut drained = 0;
        for _ in 0..edge.random.random_range(0..8) {
            edge.run_step(TICK)?;
            drained += edge.random.random_range(100_000..200_000);
            drained = edge.connections[HOME].received_length.min(drained);
            edge.send_frame(HOME, EdgeFrame::Credit { drained })?;
        }
        ensure!(edge.descriptor.is_none(), "sealed before the drain");
        edge.origins[0].engine.start_drain();
        edge.run_step(TICK)?;
        let (_, first_sequence, record_count) = edge.descriptor.context("no descriptor")?;
        edge.send_request(0, &[])?;

        let random_index = edge.random.random_range(0..record_count);
        let mut indexes = vec![HOME];
        for record_index in [0, 1, random_index, record_count - 2, record_count - 1] {
            indexes.push(edge.attach(1, OWN_LINK, record_index, 0)?);
        }
        for index in indexes {
            edge.drain_connection(index)?;
            ensure!(edge.connections[index].next_sequence == first_sequence + record_count);
        }
        edge.deliver_records().map(drop)
    })
}

#[test]
fn pending_attaches_do_not_keep_an_expired_descriptor() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut edge = LyingEdge::start_download(site, seed, AdmissionConfig::default())?;
        edge.send_frame(HOME, EdgeFrame::Detach)?;
        for _ in 0..90 {
            edge.now += 60 * SECOND;
            let index = edge.send_attach(1, OWN_LINK, 0, 1 << 40)?;
            let table = edge.origins[1].tagging.get_descriptors();
            table.advance_time(&Default::default(), edge.now);
            edge.send_frame(index, EdgeFrame::Detach)?;
            edge.run_step(Duration::ZERO)?;
        }
        assert_eq!(edge.count_holders(), 0);
        Ok(())
    })
}

/// Without a connection, the descriptor's memory would be charged to no client prefix.
#[test]
fn client_that_causes_an_abort_leaves_no_descriptor() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut edge = LyingEdge::start_download(site, seed, AdmissionConfig::default())?;
        edge.send_invalid_record(HOME)?;
        edge.run_step(TICK)?;
        assert_eq!(
            (edge.connections[HOME].close_reason, edge.count_holders()),
            (Some(CloseReason::Aborted), 0)
        );
        Ok(())
    })
}
