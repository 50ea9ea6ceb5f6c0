//! One simulated download: a TLS client together with the edge's state for it.

use std::{
    io::Write,
    net::Ipv4Addr,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use openssl::ssl::{ErrorCode, SslStream};
use splitkey_crypto::MasterSecret;
use splitkey_harness::{
    content::Content,
    corpus::{CorpusFile, FileKind},
    http::{ResponseHead, format_request},
    tls::{MemoryTransport, create_session},
};
use splitkey_link::frame::{Attach, CloseReason, DescriptorId, EdgeFrame, OriginFrame, Splice};
use splitkey_record::{CHUNK_LENGTH, ContentType, count_records, split_into_records};

use super::{RESERVE_SECONDS, Run};

/// The thresholds at which a real edge sends a credit early.
const MIN_URGENT_CREDIT: u64 = 128 << 10;
const REFILL_TIME: Duration = Duration::from_millis(400);
/// Like a real edge, a link repeats a refused `Attach`: the origin's read barrier may have timed out.
const MAX_ATTACH_ATTEMPT_COUNT: u32 = 60;

pub struct Client {
    pub index: u64,
    pub has_failed: bool,
    /// Set until the next call of [`Self::attach_download`].
    pub is_attach_refused: bool,
    /// The `Attach` frames since the last `Attached`.
    attach_attempt_count: u32,
    id: u64,
    file: CorpusFile,
    session: SslStream<MemoryTransport>,
    mac_key: Option<hmac::Key>,
    next_sequence: u64,
    /// With the sequence number and the file offset of its first record.
    descriptor: Option<(DescriptorId, u64, u64)>,
    /// The file offset at which the next splice must start.
    next_offset: u64,
    received: u64,
    drained: u64,
    credited: u64,
    bytes_per_second: Option<f64>,
    drained_at: Instant,
    stalled_since: Option<Instant>,
}

impl Client {
    pub fn connect(
        run: &Run,
        id: u64,
        index: u64,
        has_random_offset: bool,
        output: &mut Vec<u8>,
    ) -> Result<Self> {
        let arguments = &run.arguments;
        let (image_index, rank) = (
            index % arguments.corpus.images,
            index / arguments.corpus.images,
        );
        let file = arguments.corpus.get_file(FileKind::Image, image_index);
        let context = &run.tls_contexts[(image_index + rank) as usize % run.tls_contexts.len()];
        let mut client = Self {
            index,
            has_failed: false,
            is_attach_refused: false,
            attach_attempt_count: 0,
            id,
            next_offset: if has_random_offset {
                rand::random_range(0..file.size)
            } else {
                0
            },
            file,
            session: SslStream::new(
                create_session(context, &arguments.hostname)?,
                MemoryTransport::default(),
            )?,
            mac_key: None,
            next_sequence: 1,
            descriptor: None,
            received: 0,
            drained: 0,
            credited: 0,
            bytes_per_second: (arguments.client_rate)
                .map(|rate| rate.0 as f64 * rand::random_range(0.25..1.75)),
            drained_at: Instant::now(),
            stalled_since: None,
        };
        // Origins share their budgets among client prefixes.
        let [high, low] = (index as u16).to_be_bytes();
        let client_address = (Ipv4Addr::new(127, high, low, 1), index as u16).into();
        EdgeFrame::Open { client_address }.encode(id, output);
        client.continue_handshake(output)?;
        Ok(client)
    }

    pub fn is_complete(&self) -> bool {
        self.next_offset == self.file.size && self.drained == self.received
    }

    pub fn sample_reserve(&self, run: &Run) {
        let queued_length = (self.received - self.drained) as f64;
        for (seconds, count) in RESERVE_SECONDS.iter().zip(&run.counters.reserve_samples) {
            let needed_length = seconds * self.bytes_per_second.unwrap_or(f64::MAX);
            count.fetch_add(
                (queued_length >= needed_length || self.next_offset == self.file.size).into(),
                Relaxed,
            );
        }
    }

    /// Keeps about a second of tags, and asks for the rest under `new_id`. Returns the ID in use.
    pub fn attach_again(&mut self, new_id: u64, output: &mut Vec<u8>) -> u64 {
        let Some((_, _, first_offset)) = self.descriptor else {
            return self.id;
        };
        if self.next_offset == self.file.size {
            return self.id;
        }
        let bytes_per_second = self.bytes_per_second.unwrap_or(0.0) as u64;
        let drained_offset = self
            .next_offset
            .saturating_sub(self.received - self.drained);
        let end_offset = self.next_offset;
        self.next_offset = (drained_offset + bytes_per_second)
            .next_multiple_of(CHUNK_LENGTH as u64)
            .clamp(first_offset, self.next_offset);
        self.next_sequence -= count_records(self.next_offset..end_offset);
        self.received = self.drained + self.next_offset - drained_offset;
        EdgeFrame::Detach.encode(self.id, output);
        self.attach_download(new_id, output);
        new_id
    }

    /// Asks for the tags that the download lacks, under `new_id`. It fails without a descriptor.
    pub fn attach_download(&mut self, new_id: u64, output: &mut Vec<u8>) {
        (self.id, self.is_attach_refused) = (new_id, false);
        if self.next_offset == self.file.size {
            return;
        }
        let Some((id, first_sequence, _)) = self.descriptor else {
            self.has_failed = true;
            return;
        };
        let attach = Attach {
            id,
            record_index: self.next_sequence - first_sequence,
            queued_length: self.received - self.drained,
            bytes_per_second: self.bytes_per_second.unwrap_or(0.0) as u64,
            is_optional: false,
        };
        (self.received, self.drained, self.credited) = (attach.queued_length, 0, 0);
        self.attach_attempt_count += 1;
        EdgeFrame::Attach(attach).encode(new_id, output);
    }

    pub fn handle_frame(
        &mut self,
        frame: OriginFrame,
        run: &Run,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        match frame {
            OriginFrame::Raw(bytes) => {
                self.session.get_mut().input.extend(bytes);
                self.continue_handshake(output)?;
            }
            OriginFrame::KeyGrant { key, tag_length } => {
                self.derive_mac_key(key, tag_length.into())?;
                let range = format!("bytes={}-", self.next_offset);
                let headers = [("Range", &*range)];
                let request =
                    format_request("GET", &self.file.path, &run.arguments.hostname, &headers);
                self.session.write_all(request.as_bytes())?;
                self.flush_session(output);
            }
            OriginFrame::Literal {
                content_type,
                tag,
                plaintext,
            } => {
                self.verify_tag(content_type, plaintext, tag, run)?;
                if self.next_sequence == 1 && content_type == ContentType::ApplicationData as u8 {
                    let (head, _) =
                        ResponseHead::parse(plaintext)?.context("incomplete response head")?;
                    ensure!(
                        matches!(head.status, 200 | 206 | 503),
                        "status {} for {}",
                        head.status,
                        self.file.path
                    );
                    self.has_failed = head.status == 503;
                }
                self.next_sequence += 1;
                self.received += plaintext.len() as u64;
            }
            OriginFrame::Splice(splice) => self.handle_splice(splice, run)?,
            OriginFrame::Descriptor { id, .. } => {
                self.descriptor = Some((id, self.next_sequence, self.next_offset));
            }
            OriginFrame::Attached => self.attach_attempt_count = 0,
            OriginFrame::Close(CloseReason::Refused)
                if (1..MAX_ATTACH_ATTEMPT_COUNT).contains(&self.attach_attempt_count) =>
            {
                self.is_attach_refused = true;
            }
            OriginFrame::Close(_) => self.has_failed = self.next_offset < self.file.size,
            _ => {}
        }
        Ok(())
    }

    fn continue_handshake(&mut self, output: &mut Vec<u8>) -> Result<()> {
        match self.session.connect() {
            Err(error) if error.code() == ErrorCode::WANT_READ => {}
            result => result.context("handshake failed")?,
        }
        self.flush_session(output);
        Ok(())
    }

    fn flush_session(&mut self, output: &mut Vec<u8>) {
        let bytes = std::mem::take(&mut self.session.get_mut().output);
        if !bytes.is_empty() {
            EdgeFrame::ClientData(&bytes).encode(self.id, output);
        }
    }

    fn derive_mac_key(&mut self, granted_key: &[u8; 16], tag_length: usize) -> Result<()> {
        let ssl = self.session.ssl();
        let (mut secret, mut client_random, mut server_random) = ([0; 48], [0; 32], [0; 32]);
        ssl.session()
            .context("key grant before the handshake")?
            .master_key(&mut secret);
        ssl.client_random(&mut client_random);
        ssl.server_random(&mut server_random);
        let key_block = MasterSecret::new(&secret).derive_key_block(
            &client_random,
            &server_random,
            2 * (tag_length + 16),
        );
        ensure!(
            key_block.ends_with(granted_key),
            "the granted key is not server_write_key"
        );
        let algorithm = if tag_length == 20 {
            hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY
        } else {
            hmac::HMAC_SHA256
        };
        self.mac_key = Some(hmac::Key::new(
            algorithm,
            &key_block[tag_length..2 * tag_length],
        ));
        Ok(())
    }

    fn handle_splice(&mut self, splice: Splice, run: &Run) -> Result<()> {
        ensure!(
            splice.offset == self.next_offset,
            "splice starts at {}, expected {}",
            splice.offset,
            self.next_offset
        );
        let tag_length = self.get_mac_key()?.algorithm().tag_len();
        let mut tags = splice.tags.chunks(tag_length);
        self.next_offset += u64::from(splice.length);
        for record in split_into_records(splice.offset..self.next_offset) {
            let tag = tags.next().context("splice has too few tags")?;
            if rand::random_ratio(1, run.arguments.sample_interval) {
                let content = Content::new(&self.file.path, run.arguments.content_version);
                let plaintext =
                    content.generate_bytes(record.start, (record.end - record.start) as usize);
                self.verify_tag(ContentType::ApplicationData as u8, &plaintext, tag, run)?;
            }
            self.next_sequence += 1;
        }
        self.received += u64::from(splice.length);
        run.counters
            .tagged_bytes
            .fetch_add(splice.length.into(), Relaxed);
        Ok(())
    }

    fn get_mac_key(&self) -> Result<&hmac::Key> {
        self.mac_key.as_ref().context("record before the key grant")
    }

    /// Uses the library's HMAC, so that the check is independent of the origin's kernels.
    fn verify_tag(&self, content_type: u8, plaintext: &[u8], tag: &[u8], run: &Run) -> Result<()> {
        let mut context = hmac::Context::with_key(self.get_mac_key()?);
        context.update(&self.next_sequence.to_be_bytes());
        context.update(&[content_type, 3, 3]);
        context.update(&(plaintext.len() as u16).to_be_bytes());
        context.update(plaintext);
        ensure!(
            context.sign().as_ref() == tag,
            "wrong tag for sequence number {} of {} with --content-version {}",
            self.next_sequence,
            self.file.path,
            run.arguments.content_version
        );
        run.counters.verified_tags.fetch_add(1, Relaxed);
        Ok(())
    }

    /// Consumes what the client's rate allows, and sends a credit if it cannot wait for `credit_time`.
    pub fn drain_response(
        &mut self,
        run: &Run,
        now: Instant,
        credit_time: Instant,
        output: &mut Vec<u8>,
    ) {
        let rate = self.bytes_per_second;
        let get_demand = |duration: Duration| {
            rate.map_or(u64::MAX, |rate| (rate * duration.as_secs_f64()) as u64)
        };
        let demand = get_demand(now - std::mem::replace(&mut self.drained_at, now));
        let length = demand.min(self.received - self.drained);
        self.drained += length;
        run.counters.drained_bytes.fetch_add(length, Relaxed);

        let queued = self.received - self.drained;
        if let Some(start) = self.stalled_since {
            run.counters
                .longest_stall_milliseconds
                .fetch_max((now - start).as_millis() as u64, Relaxed);
        }
        if length > 0 {
            self.stalled_since = (queued == 0).then_some(now);
        }
        if self.drained - self.credited >= MIN_URGENT_CREDIT.max(queued / 4)
            && queued < get_demand(credit_time + REFILL_TIME - now)
        {
            self.send_credit(output);
        }
    }

    pub fn send_credit(&mut self, output: &mut Vec<u8>) {
        if std::mem::replace(&mut self.credited, self.drained) < self.drained {
            EdgeFrame::Credit {
                drained: self.drained,
            }
            .encode(self.id, output);
        }
    }
}
