//! Decides whether a pipelined response may keep the version that the site chose before its turn.
//!
//! It may only if the site's answer for it has just arrived, as that of a request sent at its turn would
//! have. Responses that follow each other without a wait thus share the round trip of their revalidations.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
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
        Self::from_headers(response.headers()).filter(|_| response.status().is_success())
    }

    fn from_headers(headers: &HeaderMap) -> Option<Self> {
        Some(Self {
            etag: headers.get(header::ETAG)?.clone(),
            last_modified: headers.get(header::LAST_MODIFIED).cloned(),
        })
    }
}

/// Gives the validators of the version that the site serves.
type Revalidation = EarlyRequest<Option<Validators>>;

struct WaitingResponse {
    /// The `HEAD` request of a revalidation.
    request: SiteRequest,
    /// Whether its `If-None-Match` is the tag of this response.
    has_own_tag: bool,
    revalidation: Option<Revalidation>,
}

/// The responses of one connection that have arrived and can be revalidated.
#[derive(Default)]
pub(super) struct WaitingResponses {
    /// By index in the pipeline.
    responses: BTreeMap<usize, WaitingResponse>,
    /// The index at which the last batch of revalidations began, and when its first answer arrived.
    pub last_batch: Option<(usize, Instant)>,
}

impl WaitingResponses {
    pub fn add_response(&mut self, index: usize, mut request: SiteRequest, validators: Validators) {
        request.method = Method::HEAD;
        // A 304 costs an origin a third less. The client's own conditions can change the validators.
        let has_own_tag = !(request.headers.keys())
            .any(|name| name == header::RANGE || name.as_str().starts_with("if-"));
        if has_own_tag {
            request
                .headers
                .insert(header::IF_NONE_MATCH, validators.etag);
        }
        let revalidation = None;
        let response = WaitingResponse {
            request,
            has_own_tag,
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

    /// Revalidates the response at `index`, and with it later ones: in all, as many as were sent since
    /// the last batch, or twice as many if its answers would still be current.
    pub fn start_batch(&mut self, index: usize, client: &Client) -> Option<Revalidation> {
        self.responses.get(&index)?;
        let count = (self.last_batch).map_or(MAX_PIPELINE_DEPTH, |(previous, answer_time)| {
            let factor = 1 + usize::from(answer_time.elapsed() < MAX_ANSWER_AGE);
            factor * (index - previous)
        });
        for (_, response) in self.responses.range_mut(index..).take(count) {
            response.revalidation = Some(start_revalidation(client, response));
        }
        self.take_revalidation(index)
    }
}

fn start_revalidation(client: &Client, waiting: &WaitingResponse) -> Revalidation {
    let (client, request, has_own_tag) =
        (client.clone(), waiting.request.clone(), waiting.has_own_tag);
    EarlyRequest::start(async move {
        let response = client.send_site_request(request).await.ok()?;
        match response.status() {
            StatusCode::NOT_MODIFIED if has_own_tag => Validators::from_headers(response.headers()),
            _ => Validators::from_response(&response),
        }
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
