//! Decides whether a pipelined response may keep the version that the site chose before its turn.
//!
//! It may only if the site's answer for it has just arrived, as that of a request sent at its turn would
//! have. Responses that follow each other without a wait thus share the round trip of their revalidations.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use http::{HeaderValue, Method, header};
use tokio_util::task::AbortOnDropHandle;

use super::pipeline::{MAX_PIPELINE_DEPTH, join_task};
use crate::{Client, session::SiteRequest};

/// An answer that has arrived this long before its response's turn is outdated.
const MAX_ANSWER_AGE: Duration = Duration::from_millis(25);
/// So is the answer to a request that was sent this long before the turn.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(2);

/// A request to the site that is sent before its response's turn.
pub(super) struct EarlyRequest<Answer> {
    pub send_time: Instant,
    /// Gives the answer with the time of its arrival.
    task: AbortOnDropHandle<(Answer, Instant)>,
}

impl<Answer: Send + 'static> EarlyRequest<Answer> {
    pub fn start(request: impl Future<Output = Answer> + Send + 'static) -> Self {
        let send_time = Instant::now();
        let task = tokio::spawn(async { (request.await, Instant::now()) });
        let task = AbortOnDropHandle::new(task);
        Self { send_time, task }
    }

    /// Also tells whether the answer may start a response whose turn has come at `turn_time`.
    pub async fn wait_for_answer(self, turn_time: Instant) -> (Answer, bool) {
        let (answer, arrival_time) = join_task(self.task).await;
        let is_current = turn_time < arrival_time + MAX_ANSWER_AGE
            && turn_time < self.send_time + MAX_REQUEST_AGE;
        (answer, is_current)
    }
}

#[derive(PartialEq)]
pub(super) struct Validators {
    etag: HeaderValue,
    last_modified: Option<HeaderValue>,
}

impl Validators {
    /// Returns `None` unless `response` is successful and has an entity tag.
    pub fn from_response<Body>(response: &http::Response<Body>) -> Option<Self> {
        let headers = response.headers();
        Some(Self {
            etag: (headers.get(header::ETAG).cloned())
                .filter(|_| response.status().is_success())?,
            last_modified: headers.get(header::LAST_MODIFIED).cloned(),
        })
    }
}

/// Gives the validators of the version that the site serves.
type Revalidation = EarlyRequest<Option<Validators>>;

struct WaitingResponse {
    request: SiteRequest,
    revalidation: Option<Revalidation>,
}

/// The responses of one connection that have arrived and can be revalidated.
#[derive(Default)]
pub(super) struct WaitingResponses {
    /// By index in the pipeline.
    responses: BTreeMap<usize, WaitingResponse>,
    /// The index at which the last batch of revalidations began.
    batch_index: Option<usize>,
}

impl WaitingResponses {
    pub fn add_response(&mut self, index: usize, request: SiteRequest) {
        let revalidation = None;
        let response = WaitingResponse {
            request,
            revalidation,
        };
        self.responses.insert(index, response);
    }

    pub fn remove_responses_before(&mut self, index: usize) {
        self.responses = self.responses.split_off(&index);
    }

    /// Returns the revalidation that an earlier batch has started for the response at `index`.
    pub fn take_revalidation(&mut self, index: usize) -> Option<Revalidation> {
        self.responses.get_mut(&index)?.revalidation.take()
    }

    /// Revalidates the response at `index`, and with it later ones: in all, twice as many as were sent
    /// since the last batch. So at most half of the requests are wasted on a slow link.
    pub fn start_batch(&mut self, index: usize, client: &Client) -> Option<Revalidation> {
        self.responses.get(&index)?;
        let count = (self.batch_index.replace(index))
            .map_or(MAX_PIPELINE_DEPTH, |previous| 2 * (index - previous));
        for (_, response) in self.responses.range_mut(index..).take(count) {
            response.revalidation = Some(start_revalidation(client, &response.request));
        }
        self.take_revalidation(index)
    }
}

fn start_revalidation(client: &Client, request: &SiteRequest) -> Revalidation {
    let client = client.clone();
    let request = SiteRequest {
        method: Method::HEAD,
        ..request.clone()
    };
    EarlyRequest::start(async move {
        Validators::from_response(&client.send_site_request(request).await.ok()?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn answer_is_current_only_if_it_has_just_arrived_for_a_recent_request() {
        for (request_age, answer_age, expected) in
            [(30, 24, true), (30, 25, false), (2000, 0, false)]
        {
            let send_time = Instant::now();
            let turn_time = send_time + Duration::from_millis(request_age);
            let arrival_time = turn_time - Duration::from_millis(answer_age);
            let task = AbortOnDropHandle::new(tokio::spawn(async move { ((), arrival_time) }));
            let request = EarlyRequest { send_time, task };
            assert_eq!(request.wait_for_answer(turn_time).await.1, expected);
        }
    }
}
