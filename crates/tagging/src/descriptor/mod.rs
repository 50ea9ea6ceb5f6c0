//! Descriptors: what any origin needs to tag the rest of a response.
//!
//! A descriptor fixes the plaintext of a range of its connection's sequence numbers. It has no
//! mutating method, and only [`Descriptor::resume_at`] reaches its key, so all holders compute the
//! same tag for a record and no other tag for its sequence number.
//!
//! A *final* descriptor ends with close_notify. An *open* one ends with its response, and its home alone
//! uses the later sequence numbers, so a holder can send nothing after it (journal/pipeline-takeover.md).

mod memory;
mod sharing;
mod table;

use std::{collections::VecDeque, net::IpAddr, ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitkey_record::{
    ContentType, MAX_PLAINTEXT_LENGTH, Reservation, SealedTagger, count_records,
};
use splitkey_store::{BlobPin, BlobRef};
use zeroize::Zeroizing;

pub use self::{
    sharing::{DescriptorSender, Update, UpdateReply},
    table::{DescriptorTable, DescriptorUse},
};
use crate::stream::Output;

/// Both change with the encoding, and with any rule that divides parts into records.
const FINAL_LAYOUT_VERSION: u8 = 1;
const OPEN_LAYOUT_VERSION: u8 = 2;

/// The plaintext of a final descriptor's last record.
pub(crate) const CLOSE_NOTIFY: &[u8] = &[1, 0];

/// What a holder needs to admit, charge and log a response that another origin started.
#[derive(Clone, Serialize, Deserialize)]
pub struct ResponseSummary {
    /// The only edge that may get the tags.
    pub edge_name: Arc<str>,
    pub client_address: IpAddr,
    pub body_length: u64,
    /// The start of the response's line in the outcome log. Empty if the home has no such log.
    pub log_prefix: Box<[u8]>,
}

/// Application data. Each part starts a record.
#[derive(Serialize, Deserialize)]
pub(crate) enum Part {
    Literal(Box<[u8]>),
    Content(Range<u64>),
}

impl Part {
    /// Returns the offsets that [`splitkey_record::split_into_records`] divides.
    fn get_range(&self) -> Range<u64> {
        match self {
            Self::Literal(plaintext) => 0..plaintext.len() as u64,
            Self::Content(range) => range.clone(),
        }
    }
}

/// Returns the number of records of `parts`, and of the close_notify that follows them if `is_final`.
pub(crate) fn count_all_records(parts: &[Part], is_final: bool) -> u64 {
    (parts.iter()).fold(is_final.into(), |sum, part| {
        sum.saturating_add(count_records(part.get_range()))
    })
}

/// ```compile_fail
/// fn print_descriptor(descriptor: splitkey_tagging::Descriptor) { println!("{descriptor:?}"); }
/// ```
/// ```compile_fail
/// fn serialize_descriptor(descriptor: splitkey_tagging::Descriptor) -> impl serde::Serialize { descriptor }
/// ```
pub struct Descriptor {
    summary: ResponseSummary,
    tagger: SealedTagger,
    blob: BlobRef,
    parts: Vec<Part>,
    is_final: bool,
}

impl Descriptor {
    /// `tagger` has one sequence number for each record of `parts`, and one for close_notify if `is_final`.
    pub(crate) fn new(
        summary: ResponseSummary,
        tagger: SealedTagger,
        blob: BlobRef,
        parts: Vec<Part>,
        is_final: bool,
    ) -> Option<Self> {
        let is_in_blob = |part: &Part| match part {
            Part::Literal(_) => true,
            Part::Content(range) => range.start <= range.end && range.end <= blob.size,
        };
        let is_valid = parts.iter().all(is_in_blob)
            && tagger.get_record_count() == count_all_records(&parts, is_final);
        is_valid.then_some(Self {
            summary,
            tagger,
            blob,
            parts,
            is_final,
        })
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }

    pub fn get_summary(&self) -> &ResponseSummary {
        &self.summary
    }

    pub fn get_blob(&self) -> BlobRef {
        self.blob
    }

    /// Returns, for each part, the length of the plaintext that the descriptor holds.
    pub fn iter_literal_lengths(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().map(|part| match part {
            Part::Literal(plaintext) => plaintext.len(),
            Part::Content(_) => 0,
        })
    }

    pub fn get_record_count(&self) -> u64 {
        self.tagger.get_record_count()
    }

    /// Returns the sequence numbers and the plaintext of the records from `record_index` on, or
    /// `None` if there is no such record. `pin` is that of the descriptor's blob.
    pub(crate) fn resume_at(
        &self,
        record_index: u64,
        pin: &BlobPin,
    ) -> Option<(Reservation, VecDeque<Output>)> {
        assert_eq!(pin.blob(), self.blob, "pin is for another blob");
        let reservation = self.tagger.reserve_from(record_index)?;
        let mut outputs = VecDeque::with_capacity(self.parts.len() + 1);
        let mut skipped_count = record_index;
        for part in &self.parts {
            let mut range = part.get_range();
            if let Some(count) = skipped_count.checked_sub(count_records(range.clone())) {
                skipped_count = count;
                continue;
            }
            if let count @ 1.. = std::mem::take(&mut skipped_count) {
                let record_length = MAX_PLAINTEXT_LENGTH as u64;
                range.start = (range.start / record_length + count) * record_length;
            }
            outputs.push_back(match part {
                Part::Literal(plaintext) => Output::Literal(
                    ContentType::ApplicationData,
                    Bytes::copy_from_slice(&plaintext[range.start as usize..]),
                ),
                Part::Content(_) => Output::Blob {
                    pin: pin.clone(),
                    // An aligned range needs no inline fragment, which would delay a worker that
                    // gets thousands of attaches at once.
                    is_started: outputs.is_empty() && range.start.is_multiple_of(crate::CHUNK_SIZE),
                    range,
                },
            });
        }
        if self.is_final {
            outputs.push_back(Output::Literal(ContentType::Alert, CLOSE_NOTIFY.into()));
        }
        Some((reservation, outputs))
    }

    fn estimate_memory(&self) -> u64 {
        const ENTRY_OVERHEAD: usize = 384;
        let part_sizes = self.parts.iter().map(|part| match part {
            Part::Literal(plaintext) => 2 * size_of::<Part>() + plaintext.len(),
            Part::Content(_) => size_of::<Part>(),
        });
        (ENTRY_OVERHEAD + self.summary.log_prefix.len() + part_sizes.sum::<usize>()) as u64
    }

    fn encode(&self) -> EncodedDescriptor {
        EncodedDescriptor {
            layout_version: if self.is_final {
                FINAL_LAYOUT_VERSION
            } else {
                OPEN_LAYOUT_VERSION
            },
            layout: postcard::to_vec(&(&self.summary, self.blob, &self.parts))
                .expect("a layout has a postcard encoding"),
            secret: self.tagger.export_secret(),
        }
    }
}

/// Holds a MAC key, so it has no `Debug` and travels only in an [`Update`].
#[derive(Serialize, Deserialize)]
struct EncodedDescriptor {
    layout_version: u8,
    layout: Vec<u8>,
    secret: Zeroizing<Vec<u8>>,
}

impl EncodedDescriptor {
    /// Returns `None` for an unknown layout version, whose records this release might cut differently.
    fn decode(&self) -> Option<Descriptor> {
        let is_final = match self.layout_version {
            FINAL_LAYOUT_VERSION => true,
            OPEN_LAYOUT_VERSION => false,
            _ => return None,
        };
        let (summary, blob, parts) = postcard::from_bytes_exact(&self.layout).ok()?;
        Descriptor::new(
            summary,
            SealedTagger::import_secret(&self.secret)?,
            blob,
            parts,
            is_final,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use splitkey_store::BlobStore;

    use super::*;
    use crate::tests::create_tagger;

    fn create_descriptor(edge_name: &str, literal_length: usize) -> Descriptor {
        let parts = vec![
            Part::Content(1..3),
            Part::Literal(vec![0; literal_length].into()),
        ];
        let (mut tagger, record_count) = (create_tagger(0), count_all_records(&parts, true));
        tagger.reserve(record_count);
        let summary = ResponseSummary {
            edge_name: edge_name.into(),
            client_address: [192, 0, 2, 1].into(),
            body_length: 3,
            log_prefix: Box::default(),
        };
        Descriptor::new(
            summary,
            tagger.seal(record_count),
            BlobRef::from_content(b"abc"),
            parts,
            true,
        )
        .unwrap()
    }

    fn has_room(table: &DescriptorTable, edge_name: &str) -> bool {
        table.has_room(&create_descriptor(edge_name, 0).summary)
    }

    #[test]
    fn holder_declines_an_unknown_layout_version_and_a_layout_of_another_length() {
        let encode = || create_descriptor("edge", 5).encode();
        assert_eq!(encode().decode().unwrap().get_record_count(), 3);
        // As an open descriptor, it has one sequence number too many.
        for layout_version in [OPEN_LAYOUT_VERSION, OPEN_LAYOUT_VERSION + 1] {
            assert!(
                EncodedDescriptor {
                    layout_version,
                    ..encode()
                }
                .decode()
                .is_none()
            );
        }
        let layout = create_descriptor("edge", 20_000).encode().layout;
        assert!(EncodedDescriptor { layout, ..encode() }.decode().is_none());
    }

    #[test]
    fn one_edge_cannot_fill_the_table() {
        let directory = tempfile::tempdir().unwrap();
        let table = DescriptorTable::new(BlobStore::open(directory.path()).unwrap());
        let mut descriptors = Vec::new();
        while has_room(&table, "flood") {
            descriptors
                .push(table.add_descriptor(create_descriptor("flood", 32 << 20), Instant::now()));
        }
        assert!(descriptors.len() == 7 && has_room(&table, "honest"));
        descriptors
            .into_iter()
            .for_each(DescriptorUse::end_download);
        assert!(has_room(&table, "flood") && table.list_pinned_blobs().is_empty());
    }

    #[test]
    fn colluding_edges_leave_room_for_the_downloads_of_an_honest_one() {
        let directory = tempfile::tempdir().unwrap();
        let table = DescriptorTable::new(BlobStore::open(directory.path()).unwrap());
        let fill_share = |edge_name: &str, literal_length| {
            let mut count = 0;
            while has_room(&table, edge_name) {
                table.add_descriptor(create_descriptor(edge_name, literal_length), Instant::now());
                count += 1;
            }
            count
        };
        for index in 0..50 {
            fill_share(&format!("flood-{index}"), 32 << 20);
        }
        assert!(fill_share("honest", 0) > 4000);
    }

    #[test]
    fn large_descriptors_travel_in_updates_of_bounded_size() {
        let directory = tempfile::tempdir().unwrap();
        let (store, now) = (BlobStore::open(directory.path()).unwrap(), Instant::now());
        let [home, holder] = [(); 2].map(|()| DescriptorTable::new(store.clone()));
        let mut sender = home.create_sender();
        for _ in 0..100 {
            home.add_descriptor(create_descriptor("edge", 100_000), now);
        }
        while let Some(update) = sender.create_update(now) {
            assert!(postcard::to_vec(&update).unwrap().len() < 5 << 20);
            if !sender.handle_reply(Some(holder.apply_update(update, now))) {
                break;
            }
        }
        assert_eq!(holder.count_descriptors(), 100);
    }

    const HOME: usize = 0;
    const HOLDER: usize = 1;

    struct OriginPair {
        tables: [DescriptorTable; 2],
        senders: [DescriptorSender; 2],
    }

    impl OriginPair {
        /// Returns the home's use of a descriptor that both origins hold.
        fn start_download() -> (Self, DescriptorUse) {
            let store = BlobStore::open(tempfile::tempdir().unwrap()).unwrap();
            let tables = [(); 2].map(|()| DescriptorTable::new(store.clone()));
            let senders = tables.each_ref().map(DescriptorTable::create_sender);
            let descriptor =
                tables[HOME].add_descriptor(create_descriptor("edge", 0), Instant::now());
            let mut pair = Self { tables, senders };
            pair.send_updates(HOME);
            assert_eq!(pair.count_descriptors(), [1, 1]);
            (pair, descriptor)
        }

        fn send_updates(&mut self, sender_index: usize) {
            let (sender, now) = (&mut self.senders[sender_index], Instant::now());
            let receiver = &self.tables[1 - sender_index];
            while let Some(update) = sender.create_update(now)
                && sender.handle_reply(Some(receiver.apply_update(update, now)))
            {}
        }

        fn count_descriptors(&self) -> [usize; 2] {
            (self.tables.each_ref()).map(DescriptorTable::count_descriptors)
        }
    }

    #[test]
    fn offer_that_crosses_the_end_of_a_download_does_not_restore_its_descriptor() {
        let (mut pair, descriptor) = OriginPair::start_download();
        descriptor.end_download();
        pair.send_updates(HOLDER);
        pair.send_updates(HOME);
        assert_eq!(pair.count_descriptors(), [0, 0]);
    }

    #[test]
    fn end_of_a_moved_download_that_overtakes_its_detach_drops_the_descriptor() {
        let (mut pair, use_at_home) = OriginPair::start_download();
        let use_at_holder = pair.tables[HOLDER].find_descriptor(use_at_home.get_id(), "edge");
        use_at_holder.unwrap().end_download();
        pair.send_updates(HOLDER);
        assert_eq!(pair.count_descriptors(), [1, 0]);
        drop(use_at_home);
        assert_eq!(pair.count_descriptors(), [0, 0]);
    }

    #[test]
    fn end_of_a_download_is_sent_again_after_a_lost_update() {
        let (mut pair, descriptor) = OriginPair::start_download();
        descriptor.end_download();
        assert!(pair.senders[HOME].create_update(Instant::now()).is_some());
        pair.senders[HOME].handle_reply(None);
        pair.send_updates(HOME);
        assert_eq!(pair.count_descriptors(), [0, 0]);
    }

    #[test]
    fn end_of_a_download_reaches_a_holder_that_was_unreachable_for_a_minute() {
        let (mut pair, descriptor) = OriginPair::start_download();
        descriptor.end_download();
        for seconds in 0..60 {
            let now = Instant::now() + Duration::from_secs(seconds);
            pair.tables[HOME].advance_time(&Default::default(), now);
            if pair.senders[HOME].create_update(now).is_some() {
                pair.senders[HOME].handle_reply(None);
            }
        }
        // The holder offers the descriptor first, and the home has forgotten its end.
        pair.send_updates(HOLDER);
        pair.send_updates(HOME);
        pair.send_updates(HOLDER);
        assert_eq!(pair.count_descriptors(), [0, 0]);
    }

    #[test]
    fn receiver_gets_every_descriptor_after_lost_updates() {
        const COUNT: usize = 10_000;
        let directory = tempfile::tempdir().unwrap();
        let (store, now) = (BlobStore::open(directory.path()).unwrap(), Instant::now());
        let [home, holder] = [(); 2].map(|()| DescriptorTable::new(store.clone()));
        let mut sender = home.create_sender();
        for _ in 0..COUNT {
            home.add_descriptor(create_descriptor("edge", 0), now);
        }
        for index in 0..12 {
            let update = sender
                .create_update(now)
                .filter(|_| index != 0 && index != 3);
            sender.handle_reply(update.map(|update| holder.apply_update(update, now)));
        }
        assert_eq!(holder.count_descriptors(), COUNT);
    }
}
