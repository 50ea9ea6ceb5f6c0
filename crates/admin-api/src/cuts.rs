//! Tells an edge that cuts downloads from one whose clients abort some.
//!
//! A response takes part in each *threshold* up to its length, and fails those that it is cut before.
//! Each client network has one vote per threshold, however many responses it requests or aborts.

use std::{
    collections::HashMap,
    net::IpAddr,
    ops::{AddAssign, Range},
};

use serde::{Deserialize, Serialize};

use crate::evidence::add_elements;

/// The thresholds are the powers of two from this length to 16 MiB.
pub const MIN_THRESHOLD: u64 = 64 << 10;
const THRESHOLD_COUNT: usize = 9;

/// A network votes against the edge if at least this fraction of its responses fail.
const MIN_CUT_FRACTION: f64 = 2.0 / 3.0;
/// A finding needs this fraction of the votes, and this many failed responses.
const MIN_VOTE_FRACTION: f64 = 0.75;
const MIN_CUT_COUNT: u64 = 3;
/// The votes that one client cannot plausibly cast.
const WIDESPREAD_NETWORK_COUNT: u32 = 16;

/// A 6-bit hash of a client's /16 or /32. It is the same on every origin, so that a client which
/// reaches several still has one vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NetworkHash(u8);

impl NetworkHash {
    pub fn new(address: IpAddr) -> Self {
        let prefix = match address.to_canonical() {
            IpAddr::V4(address) => address.to_bits() >> 16,
            IpAddr::V6(address) => (address.to_bits() >> 96) as u32,
        };
        Self((prefix.wrapping_mul(0x9e37_79b9) >> 26) as u8)
    }
}

/// The file of a recent response, which a DNS server can download as a test.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SampleFile {
    /// The file has at least this length.
    pub length: u64,
    pub host: String,
    pub path: String,
}

/// Responses by threshold.
#[derive(Clone, Copy, Default)]
struct NetworkCounts {
    started: [u32; THRESHOLD_COUNT],
    cut: [u32; THRESHOLD_COUNT],
}

/// One origin's counts for one edge.
#[derive(Default)]
pub struct CutCounts {
    networks: HashMap<NetworkHash, NetworkCounts>,
    /// Of the longest response.
    pub sample_file: Option<SampleFile>,
}

/// Returns the number of thresholds up to `length`.
fn count_thresholds(length: u64) -> usize {
    let count = u64::BITS - (length / MIN_THRESHOLD).leading_zeros();
    THRESHOLD_COUNT.min(count as usize)
}

fn increment_counts(counts: &mut [u32; THRESHOLD_COUNT], range: Range<usize>) {
    counts[range].iter_mut().for_each(|count| *count += 1);
}

impl CutCounts {
    pub fn add_start(&mut self, network: NetworkHash, length: u64) {
        let counts = self.networks.entry(network).or_default();
        increment_counts(&mut counts.started, 0..count_thresholds(length));
    }

    /// `sent_length` is at most `length`.
    pub fn add_cut(&mut self, network: NetworkHash, length: u64, sent_length: u64) {
        let range = count_thresholds(sent_length)..count_thresholds(length);
        if !range.is_empty() {
            increment_counts(&mut self.networks.entry(network).or_default().cut, range);
        }
    }

    pub fn to_evidence(&self) -> CutEvidence {
        let mut votes = [Votes::default(); THRESHOLD_COUNT];
        for (NetworkHash(bit_index), counts) in &self.networks {
            for ((votes, started), cut) in votes.iter_mut().zip(counts.started).zip(counts.cut) {
                if cut > 0 && f64::from(cut) >= MIN_CUT_FRACTION * f64::from(started) {
                    votes.cut_networks |= 1 << bit_index;
                    votes.cut_count += u64::from(cut);
                } else if started > 0 {
                    votes.served_networks |= 1 << bit_index;
                }
            }
        }
        CutEvidence {
            votes,
            sample_file: self.sample_file.clone(),
        }
    }
}

impl AddAssign<&Self> for CutCounts {
    fn add_assign(&mut self, other: &Self) {
        for (network, counts) in &other.networks {
            let sums = self.networks.entry(*network).or_default();
            add_elements(&mut sums.started, &counts.started);
            add_elements(&mut sums.cut, &counts.cut);
        }
        if other.sample_file > self.sample_file {
            self.sample_file.clone_from(&other.sample_file);
        }
    }
}

/// The sets have one bit per [`NetworkHash`]. A network in both counts as served.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Votes {
    cut_networks: u64,
    served_networks: u64,
    cut_count: u64,
}

/// The votes on one edge. The evidence of several origins can be added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CutEvidence {
    votes: [Votes; THRESHOLD_COUNT],
    pub sample_file: Option<SampleFile>,
}

/// Most of an edge's client networks get no response past a threshold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CutFinding {
    /// The least and the greatest such threshold.
    pub min_threshold: u64,
    pub max_threshold: u64,
    pub cut_responses: u64,
    /// Lower bounds, because networks can have the same hash.
    pub cut_networks: u32,
    pub networks: u32,
}

impl CutFinding {
    /// If false, the cause may be one client that aborts its downloads.
    pub fn is_widespread(&self) -> bool {
        self.cut_networks >= WIDESPREAD_NETWORK_COUNT
    }
}

impl CutEvidence {
    pub fn find_cuts(&self) -> Option<CutFinding> {
        let findings = self
            .votes
            .iter()
            .enumerate()
            .map(|(index, votes)| CutFinding {
                min_threshold: MIN_THRESHOLD << index,
                max_threshold: MIN_THRESHOLD << index,
                cut_responses: votes.cut_count,
                cut_networks: (votes.cut_networks & !votes.served_networks).count_ones(),
                networks: (votes.cut_networks | votes.served_networks).count_ones(),
            });
        findings
            .filter(|finding| {
                finding.cut_responses >= MIN_CUT_COUNT
                    && f64::from(finding.cut_networks)
                        >= MIN_VOTE_FRACTION * f64::from(finding.networks)
            })
            .reduce(|first, last| CutFinding {
                min_threshold: first.min_threshold,
                max_threshold: last.max_threshold,
                ..std::cmp::max_by_key(last, first, |finding| finding.cut_networks)
            })
    }
}

impl AddAssign<&Self> for CutEvidence {
    fn add_assign(&mut self, other: &Self) {
        for (sums, votes) in self.votes.iter_mut().zip(&other.votes) {
            sums.cut_networks |= votes.cut_networks;
            sums.served_networks |= votes.served_networks;
            sums.cut_count += votes.cut_count;
        }
        if other.sample_file > self.sample_file {
            self.sample_file.clone_from(&other.sample_file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: u64 = 4 << 20;

    fn add_response(counts: &mut CutCounts, network_index: u8, length: u64, sent_length: u64) {
        let network = NetworkHash::new([10, network_index, 0, 1].into());
        counts.add_start(network, length);
        counts.add_cut(network, length, sent_length.min(length));
    }

    #[test]
    fn cutting_edge_is_found_among_many_short_responses() {
        let mut counts = CutCounts::default();
        for network_index in 0..200 {
            add_response(&mut counts, network_index, 100_000, 500_000);
        }
        for network_index in 0..20 {
            add_response(&mut counts, network_index, LENGTH, 500_000);
        }
        let expected = CutFinding {
            min_threshold: 512 << 10,
            max_threshold: LENGTH,
            cut_responses: 20,
            cut_networks: 20,
            networks: 20,
        };
        assert_eq!(counts.to_evidence().find_cuts(), Some(expected));
        assert!(expected.is_widespread());
    }

    #[test]
    fn clients_that_abort_half_of_their_downloads_cause_no_finding() {
        let (mut same_networks, mut other_networks) = <(CutCounts, CutCounts)>::default();
        for index in 0..40 {
            let sent_length = u64::from(index % 2) * LENGTH;
            add_response(&mut same_networks, index / 2, LENGTH, sent_length);
            add_response(&mut other_networks, index, LENGTH, sent_length);
        }
        assert_eq!(same_networks.to_evidence().find_cuts(), None);
        assert_eq!(other_networks.to_evidence().find_cuts(), None);
    }

    #[test]
    fn aborting_client_has_one_vote_on_all_origins() {
        let mut evidence = CutEvidence::default();
        for origin_index in 0..20 {
            let mut counts = CutCounts::default();
            for subnet in 0..1000 {
                let network =
                    NetworkHash::new([0x2001, 0xdb8, subnet, origin_index, 0, 0, 0, 1].into());
                counts.add_start(network, LENGTH);
                counts.add_cut(network, LENGTH, 0);
            }
            evidence += &counts.to_evidence();
        }
        let finding = evidence.find_cuts().unwrap();
        assert_eq!((finding.cut_networks, finding.is_widespread()), (1, false));

        let mut counts = CutCounts::default();
        add_response(&mut counts, 0, LENGTH, LENGTH);
        evidence += &counts.to_evidence();
        assert_eq!(evidence.find_cuts(), None);
    }
}
