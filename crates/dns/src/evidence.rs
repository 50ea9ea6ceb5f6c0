//! Exchanges evidence with every origin, and makes the test downloads that [`Verdicts`] asks for.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use splitkey_admin_api::{
    cuts::CutEvidence,
    evidence::{GetCutEvidence, ReportDnsStates},
};
use splitkey_link::rpc;
use tokio::time::{sleep, timeout};

use crate::{
    probe::PROBE_TOKEN,
    server::SteeringState,
    verdicts::{Test, TestResult, Verdicts},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const EVIDENCE_INTERVAL: Duration = Duration::from_secs(3);
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_PACING_DELAY: Duration = Duration::from_millis(200);

/// Failed calls are not logged: the poll of the fleet reports an unreachable origin.
pub(crate) struct EvidenceExchange {
    state: Arc<SteeringState>,
    client: rpc::Client,
    pub verdicts: Mutex<Verdicts>,
}

impl EvidenceExchange {
    pub fn new(state: Arc<SteeringState>, client: rpc::Client) -> Arc<Self> {
        Arc::new(Self {
            state,
            client,
            verdicts: Mutex::default(),
        })
    }

    pub async fn run(self: &Arc<Self>) {
        let send_reports = async {
            loop {
                tokio::join!(self.report_states(), sleep(REPORT_INTERVAL));
            }
        };
        let poll_evidence = async {
            loop {
                tokio::join!(self.fetch_evidence(), sleep(EVIDENCE_INTERVAL));
            }
        };
        let start_tests = async {
            loop {
                let test = self.verdicts.lock().start_test(Instant::now());
                let delay = test.as_ref().map(Test::get_pacing_delay);
                if let Some(test) = test {
                    tokio::spawn(self.clone().run_test(test));
                }
                sleep(delay.unwrap_or_default().max(MIN_PACING_DELAY)).await;
            }
        };
        tokio::join!(send_reports, poll_evidence, start_tests);
    }

    /// Tells every origin this server's probe token, and which edges are in DNS.
    pub async fn report_states(&self) {
        let states = self.state.table.load().list_states();
        let chunks = states.chunks(ReportDnsStates::MAX_EDGE_COUNT);
        let requests: Vec<_> = (chunks.chain(states.is_empty().then_some(&[][..])))
            .map(|states| (*PROBE_TOKEN, states.to_vec()))
            .collect();
        let origins = self.state.cluster.list_origins();
        let calls = origins.iter().flat_map(|origin| {
            (requests.iter()).map(|request| self.client.invoke(ReportDnsStates, origin, request))
        });
        let _ = timeout(REPORT_TIMEOUT, join_all(calls.collect::<Vec<_>>())).await;
    }

    async fn fetch_evidence(&self) {
        let origins = self.state.cluster.list_origins();
        let calls = (origins.iter()).map(|origin| {
            timeout(
                EVIDENCE_TIMEOUT,
                self.client.invoke(GetCutEvidence, origin, &()),
            )
        });
        let mut sums = HashMap::<String, CutEvidence>::new();
        for (name, evidence) in join_all(calls)
            .await
            .into_iter()
            .flatten()
            .flatten()
            .flatten()
        {
            *sums.entry(name).or_default() += &evidence;
        }
        let edge_count = self.state.table.load().count_edges();
        (self.verdicts.lock()).update_evidence(sums, edge_count, Instant::now());
    }

    async fn run_test(self: Arc<Self>, test: Test) {
        let result = self.compare_downloads(&test).await;
        if let TestResult::Failed(error) = &result {
            let (edge, path) = (&test.edge, &test.file.path);
            tracing::warn!(edge, path, error, "edge failed a test download");
        }
        self.verdicts
            .lock()
            .finish_test(test, result, Instant::now());
    }

    /// Clients choose the file, so a failure counts only before and after another edge delivers it.
    /// The same holds for slowness, which the first download may owe to a fill from a slow peer.
    async fn compare_downloads(&self, test: &Test) -> TestResult {
        let (address, control_address) = self.state.table.load().select_test_addresses(&test.edge);
        let settings = self.state.settings.load_full();
        let download = async |address| match address {
            Some(address) => settings.prober.run_test_download(address, test).await,
            None => TestResult::Inconclusive,
        };
        match download(address).await {
            TestResult::Failed(_) => match download(control_address).await {
                TestResult::Passed | TestResult::Slow(_) => match download(address).await {
                    TestResult::Slow(_) => TestResult::Passed,
                    result => result,
                },
                _ => TestResult::Inconclusive,
            },
            TestResult::Slow(_) => {
                // The other edge may first have to fill the file from this one.
                download(control_address).await;
                if let TestResult::Passed = download(control_address).await
                    && let result @ TestResult::Slow(_) = download(address).await
                {
                    return result;
                }
                TestResult::Passed
            }
            result => result,
        }
    }
}
