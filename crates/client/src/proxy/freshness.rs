//! Decides whether a pipelined response may keep the version that the site chose before its turn.
//!
//! The site starts a pipelined response when at most a window of bytes remains ahead of it, and the
//! response then keeps its version. The proxy applies the same rule to the request that chose or
//! confirmed the version, and limits that request's age too.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use http::{HeaderValue, Method, header};
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, session::SiteRequest};

/// A response is revalidated if the request that confirmed its version is this old at its turn.
const MAX_UNVALIDATED_AGE: Duration = Duration::from_secs(2);
/// The site's least window. A local client that reads more in [`MAX_UNVALIDATED_AGE`] has that much.
const MIN_WINDOW_LENGTH: u64 = 512 << 10;

/// The body bytes that one local connection has taken.
#[derive(Default)]
pub(super) struct Progress {
    sent_length: u64,
    /// Decays with the time constant [`MAX_UNVALIDATED_AGE`], as of `updated_at`.
    recent_length: f64,
    updated_at: Option<Instant>,
}

/// Until when the answer to a request may start a response.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    time: Instant,
    max_sent_length: u64,
}

impl Deadline {
    pub fn is_too_old(&self, now: Instant) -> bool {
        now >= self.time
    }
}

impl Progress {
    pub fn record_sent(&mut self, length: u64, now: Instant) {
        self.recent_length = self.get_recent_length(now) + length as f64;
        self.updated_at = Some(now);
        self.sent_length += length;
    }

    fn get_recent_length(&self, now: Instant) -> f64 {
        let elapsed = now - self.updated_at.unwrap_or(now);
        self.recent_length * (-elapsed.div_duration_f64(MAX_UNVALIDATED_AGE)).exp()
    }

    /// Returns the deadline of a request that is sent to the site at `now` or later.
    pub fn create_deadline(&self, now: Instant) -> Deadline {
        let window_length = MIN_WINDOW_LENGTH.max(self.get_recent_length(now) as u64);
        Deadline {
            time: now + MAX_UNVALIDATED_AGE,
            max_sent_length: self.sent_length + window_length,
        }
    }

    pub fn meets_deadline(&self, deadline: Deadline, now: Instant) -> bool {
        !deadline.is_too_old(now) && self.sent_length <= deadline.max_sent_length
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
pub(super) type Revalidation = AbortOnDropHandle<Option<Validators>>;

struct WaitingResponse {
    request: SiteRequest,
    body_length: u64,
    revalidation: Option<(Deadline, Revalidation)>,
}

/// The responses of one connection that have arrived and can be revalidated, by index in the pipeline.
#[derive(Default)]
pub(super) struct WaitingResponses(BTreeMap<usize, WaitingResponse>);

impl WaitingResponses {
    pub fn add_response(&mut self, index: usize, request: SiteRequest, body_length: u64) {
        let response = WaitingResponse {
            request,
            body_length,
            revalidation: None,
        };
        self.0.insert(index, response);
    }

    pub fn remove_responses_before(&mut self, index: usize) {
        self.0 = self.0.split_off(&index);
    }

    /// Returns a revalidation that meets its deadline for the response at `index`, whose turn has come.
    /// If that needs a request, the responses that the local client is expected to reach within its
    /// deadline are revalidated in the same round trip.
    pub fn take_revalidation(
        &mut self,
        index: usize,
        client: &Client,
        progress: &Progress,
        now: Instant,
    ) -> Option<Revalidation> {
        if let Some((deadline, revalidation)) = self.0.get_mut(&index)?.revalidation.take()
            && progress.meets_deadline(deadline, now)
        {
            return Some(revalidation);
        }
        let (deadline, mut length_ahead) = (progress.create_deadline(now), 0);
        for (_, response) in self.0.range_mut(index..) {
            if length_ahead as f64 > progress.get_recent_length(now) {
                break;
            }
            response.revalidation = Some((deadline, start_revalidation(client, &response.request)));
            length_ahead = response.body_length.saturating_add(length_ahead);
        }
        Some(self.0.remove(&index)?.revalidation?.1)
    }
}

fn start_revalidation(client: &Client, request: &SiteRequest) -> Revalidation {
    let client = client.clone();
    let request = SiteRequest {
        method: Method::HEAD,
        ..request.clone()
    };
    AbortOnDropHandle::new(tokio::spawn(async move {
        Validators::from_response(&client.send_site_request(request).await.ok()?)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_passes_after_the_window_or_two_seconds() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let deadline = progress.create_deadline(start);
        progress.record_sent(512 << 10, start);
        assert!(progress.meets_deadline(deadline, start + Duration::from_millis(1999)));
        assert!(!progress.meets_deadline(deadline, start + Duration::from_secs(2)));
        progress.record_sent(1, start);
        assert!(!progress.meets_deadline(deadline, start));
    }

    #[test]
    fn window_follows_what_the_client_has_read_recently() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        progress.record_sent(10 << 20, start);
        let get_window_length = |seconds| {
            let deadline = progress.create_deadline(start + Duration::from_secs(seconds));
            deadline.max_sent_length - progress.sent_length
        };
        assert_eq!([0, 10].map(get_window_length), [10 << 20, 512 << 10]);
    }
}
