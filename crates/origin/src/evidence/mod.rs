//! What this origin knows about the service that each edge gives.

mod allowance;
mod ledger;
mod metrics;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    ops::AddAssign,
    sync::Arc,
    time::{Duration, Instant},
};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use http::StatusCode;
use parking_lot::{Mutex, RwLock};
use splitkey_admin_api::{
    cuts::{CutCounts, CutEvidence},
    evidence::{
        Counts, DnsState, EVIDENCE_PERIOD, EdgeEvidence, GetCutEvidence, ProbeToken,
        ReportDnsStates,
    },
};
use splitkey_link::{
    fleet::{AnnounceVersion, EdgeStatus, VERSION_INTERVAL},
    rpc::{Rejection, Routes},
};

use self::ledger::LedgerEntry;
pub(crate) use self::{ledger::Ledger, metrics::EvidenceMetrics};

/// The recent counts expire in this many steps.
const INTERVAL_COUNT: u32 = 6;
const DNS_STATE_LIFETIME: Duration = Duration::from_secs(10);
const PROBE_TOKEN_LIFETIME: Duration = Duration::from_mins(10);
const MAX_PROBE_TOKEN_COUNT: usize = 256;
const MAX_VERSION_LENGTH: usize = 32;

#[derive(Default)]
pub(crate) struct Observations {
    pub counts: Counts,
    pub cuts: CutCounts,
}

impl AddAssign<&Self> for Observations {
    fn add_assign(&mut self, other: &Self) {
        self.counts += &other.counts;
        self.cuts += &other.cuts;
    }
}

#[derive(Default)]
struct EdgeRecord {
    /// Not yet in `total`, `intervals` and the metrics.
    pending: Option<Box<Observations>>,
    total: Counts,
    ledger_entry: LedgerEntry,
    /// Each with its start.
    intervals: VecDeque<(Instant, Observations)>,
    /// Each with the time of its arrival.
    version: Option<(String, Instant)>,
    dns_states: BTreeMap<ProbeToken, (DnsState, Instant)>,
}

impl EdgeRecord {
    /// Returns the counts that were added since the last call.
    fn advance_time(&mut self, now: Instant) -> Option<Counts> {
        (self.intervals).retain(|(start, _)| now - *start < EVIDENCE_PERIOD);
        (self.dns_states).retain(|_, (_, time)| now - *time < DNS_STATE_LIFETIME);
        (self.version).take_if(|(_, time)| now - *time > 3 * VERSION_INTERVAL);
        let pending = self.pending.take()?;
        let counts = pending.counts;
        self.total += &counts;
        match self.intervals.back_mut() {
            Some((start, sums)) if now - *start < EVIDENCE_PERIOD / INTERVAL_COUNT => {
                *sums += &pending
            }
            _ => self.intervals.push_back((now, *pending)),
        }
        Some(counts)
    }

    fn to_evidence(&self) -> EdgeEvidence {
        let mut recent = Observations::default();
        for (_, observations) in &self.intervals {
            recent += observations;
        }
        EdgeEvidence {
            version: self.version.as_ref().map(|(version, _)| version.clone()),
            dns_state: self.dns_states.values().map(|(state, _)| *state).max(),
            total: self.total,
            recent: recent.counts,
            cuts: recent.cuts.to_evidence(),
        }
    }
}

#[derive(Clone, Default)]
pub struct Evidence {
    edges: Arc<Mutex<BTreeMap<String, Arc<Mutex<EdgeRecord>>>>>,
    /// Each token as a request carries it, and when it was last reported.
    probe_tokens: Arc<RwLock<BTreeMap<String, Instant>>>,
    /// Notified when an edge without a link gets one.
    first_link_signal: Arc<tokio::sync::Notify>,
}

impl Evidence {
    pub(crate) fn create_recorder(&self, edge_name: &str) -> Recorder {
        let record = self.get_record(edge_name);
        {
            let entry = &mut record.lock().ledger_entry;
            entry.link_count += 1;
            if entry.link_count == 1 {
                self.first_link_signal.notify_one();
            }
        }
        Recorder {
            record,
            observations: None,
        }
    }

    /// Whether `token` is that of a DNS server.
    pub(crate) fn is_probe_token(&self, token: &[u8]) -> bool {
        let tokens = self.probe_tokens.read();
        (tokens.keys()).any(|known| verify_slices_are_equal(known.as_bytes(), token).is_ok())
    }

    /// Takes in what the workers have flushed, and returns its sum over all edges. The counts of an
    /// edge that is not in `edges` stay pending until it is revoked, because its region is unknown.
    pub(crate) fn advance_time(
        &self,
        edges: &[EdgeStatus],
        revoked_names: &BTreeSet<String>,
        metrics: &mut EvidenceMetrics,
        now: Instant,
    ) -> Counts {
        (self.probe_tokens.write()).retain(|_, time| now - *time < PROBE_TOKEN_LIFETIME);
        let mut sums = Counts::default();
        for edge in edges {
            let record = self.get_record(&edge.name);
            let mut record = record.lock();
            let counts = record.advance_time(now);
            let dns_state = record.dns_states.values().map(|(state, _)| *state).max();
            drop(record);
            metrics.update_edge(edge, counts.as_ref(), dns_state, now);
            counts.inspect(|counts| sums += counts);
        }
        metrics.remove_other_edges(edges);
        // An edge can be revoked before any call has had it in `edges`.
        for name in revoked_names {
            let record = self.edges.lock().get(name).cloned();
            if let Some(record) = record
                && edges.iter().all(|edge| edge.name != *name)
                && record.lock().advance_time(now).is_some()
            {
                metrics.add_revoked_edge(name, now);
            }
        }
        let get_totals = |name: &str| {
            let record = self.get_record(name);
            let entry = &record.lock().ledger_entry;
            (entry.exported, entry.crash_allowance)
        };
        metrics.update_byte_series(get_totals, now);
        sums
    }

    pub(crate) fn list_edges(&self) -> Vec<(String, EdgeEvidence)> {
        // Workers lock the table to add a link, so it is not held while the evidence is computed.
        let records = self.edges.lock().clone();
        let records = records.into_iter();
        Vec::from_iter(records.map(|(name, record)| (name, record.lock().to_evidence())))
    }

    pub(crate) fn create_routes(&self) -> Routes {
        let (cut_evidence, dns_evidence, evidence) = (self.clone(), self.clone(), self.clone());
        Routes::default()
            .add_rpc(GetCutEvidence, async move |_, ()| {
                Ok(cut_evidence.list_cuts())
            })
            .add_rpc(ReportDnsStates, async move |_, (token, states)| {
                dns_evidence.record_dns_states(token, states, Instant::now());
                Ok(())
            })
            .add_rpc(AnnounceVersion, async move |edge, version: String| {
                evidence.record_release(&edge.name, &version)
            })
    }

    pub(crate) fn record_release(&self, edge_name: &str, version: &str) -> Result<(), Rejection> {
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b".+-".contains(&byte);
        if version.len() > MAX_VERSION_LENGTH || !version.bytes().all(is_valid) {
            let message = format!(
                "expected a version of at most {MAX_VERSION_LENGTH} letters, digits and \".+-\""
            );
            return Err((StatusCode::BAD_REQUEST, message));
        }
        self.get_record(edge_name).lock().version = Some((version.into(), Instant::now()));
        Ok(())
    }

    fn list_cuts(&self) -> Vec<(String, CutEvidence)> {
        let edges = self.list_edges().into_iter();
        edges
            .map(|(name, evidence)| (name, evidence.cuts))
            .filter(|(_, cuts)| cuts.sample_file.is_some() || cuts.find_cuts().is_some())
            .collect()
    }

    fn record_dns_states(&self, token: ProbeToken, states: Vec<(String, DnsState)>, now: Instant) {
        {
            let (mut tokens, text) = (self.probe_tokens.write(), format!("{token:032x}"));
            if tokens.len() >= MAX_PROBE_TOKEN_COUNT && !tokens.contains_key(&text) {
                return;
            }
            tokens.insert(text, now);
        }
        for (name, state) in states {
            if let Some(record) = self.edges.lock().get(&name) {
                record.lock().dns_states.insert(token, (state, now));
            }
        }
    }

    fn get_record(&self, edge_name: &str) -> Arc<Mutex<EdgeRecord>> {
        let mut edges = self.edges.lock();
        match edges.get(edge_name) {
            Some(record) => record.clone(),
            None => edges.entry(edge_name.to_owned()).or_default().clone(),
        }
    }
}

/// One link's observations, counted without cross-thread traffic.
pub(crate) struct Recorder {
    record: Arc<Mutex<EdgeRecord>>,
    /// `None` while the link is idle.
    observations: Option<Box<Observations>>,
}

impl Recorder {
    #[inline]
    pub fn get_observations(&mut self) -> &mut Observations {
        self.observations.get_or_insert_default()
    }

    pub fn flush(&mut self) {
        if let Some(observations) = mem::take(&mut self.observations) {
            let mut record = self.record.lock();
            record.ledger_entry.add_counts(observations.counts.bytes);
            match &mut record.pending {
                Some(pending) => **pending += &observations,
                pending => *pending = Some(observations),
            }
        }
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.flush();
        self.record.lock().ledger_entry.link_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_counts_and_dns_states_expire_while_totals_stay() {
        let (evidence, start) = (Evidence::default(), Instant::now());
        let mut recorder = evidence.create_recorder("edge");
        evidence.record_dns_states(7, vec![("edge".into(), DnsState::Saturated)], start);
        let mut advance_time = |seconds, byte_count| {
            recorder.get_observations().counts.bytes[0] += byte_count;
            recorder.flush();
            let mut record = recorder.record.lock();
            record.advance_time(start + Duration::from_secs(seconds));
            let edge = record.to_evidence();
            (edge.total.bytes[0], edge.recent.bytes[0], edge.dns_state)
        };
        assert_eq!(advance_time(0, 1), (1, 1, Some(DnsState::Saturated)));
        assert_eq!(advance_time(30, 2), (3, 3, None));
        assert_eq!(advance_time(60, 4), (7, 6, None));
        assert_eq!(advance_time(120, 0), (7, 0, None));
    }

    #[test]
    fn edge_that_is_revoked_before_it_is_listed_has_byte_series_for_5_minutes() {
        let (evidence, start) = (Evidence::default(), Instant::now());
        let mut metrics = EvidenceMetrics::register().unwrap();
        (evidence.create_recorder("edge").get_observations().counts).bytes[0] = 7;
        evidence.get_record("edge").lock().ledger_entry.exported[0] = 7;
        let revoked_names = BTreeSet::from(["edge".into()]);
        let byte_counts = [0, 299, 300, 301].map(|seconds| {
            let now = start + Duration::from_secs(seconds);
            evidence.advance_time(&[], &revoked_names, &mut metrics, now);
            (prometheus::gather().iter())
                .filter(|family| family.name() == "splitkey_origin_edge_bytes_total")
                .flat_map(|family| family.get_metric())
                .map(|metric| metric.get_counter().get_value() as u64)
                .sum::<u64>()
        });
        assert_eq!(byte_counts, [7, 7, 0, 0]);
    }

    #[test]
    fn only_a_reported_token_marks_a_probe() {
        let evidence = Evidence::default();
        evidence.record_dns_states(0xab, Vec::new(), Instant::now());
        let tokens = [
            format!("{:032x}", 0xab),
            format!("{:032x}", 0xac),
            "".into(),
        ];
        let results = tokens.map(|token| evidence.is_probe_token(token.as_bytes()));
        assert_eq!(results, [true, false, false]);
    }
}
