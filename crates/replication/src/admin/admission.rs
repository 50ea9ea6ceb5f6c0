//! Bounds the publishes that an origin works on at once (journal/publish-admission.md).

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use splitkey_catalog::state::Rejection;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Between continents a small publish runs for 0.4 s, so one credential can make 80 a second.
const MAX_RUNNING_COUNT_PER_AUTHOR: usize = 32;
/// Exceeds one author's share, so that no author can fill it.
const MAX_RUNNING_COUNT: usize = 48;
/// Well below a publisher's default timeout.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Admission {
    permits: Arc<Semaphore>,
    /// By the name of a credential.
    author_permits: Mutex<HashMap<String, Arc<Semaphore>>>,
}

pub(super) struct Permit {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_RUNNING_COUNT)),
            author_permits: Mutex::default(),
        }
    }
}

impl Admission {
    /// For the commit of a publication that has been admitted, which is never refused.
    pub(super) async fn acquire_permit(&self, author: &str) -> Permit {
        let author_permits = (self.author_permits.lock().entry(author.into()))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_RUNNING_COUNT_PER_AUTHOR)))
            .clone();
        let acquire = async |permits: Arc<Semaphore>| {
            (permits.acquire_owned().await).expect("the semaphore is never closed")
        };
        Permit {
            _permits: [
                acquire(author_permits).await,
                acquire(self.permits.clone()).await,
            ],
        }
    }

    /// The refusal is final, because a repetition at another origin would add to the overload.
    pub(super) async fn admit_publication(&self, author: &str) -> Result<Permit, Rejection> {
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, self.acquire_permit(author)).await;
        permit.map_err(|_| {
            Rejection::Refused(format!(
                "nothing was changed: publishes arrive faster than the origins commit them, and this one \
                 has waited for {QUEUE_TIMEOUT:?}; repeat it later, or put more paths into each"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn excess_publications_of_one_author_queue_and_are_then_refused() {
        let admission = Admission::default();
        let requests = (0..MAX_RUNNING_COUNT_PER_AUTHOR).map(|_| admission.acquire_permit("busy"));
        let mut permits = join_all(requests).await;
        assert!(matches!(
            admission.admit_publication("other").now_or_never(),
            Some(Ok(_))
        ));
        assert!(admission.admit_publication("busy").await.is_err());

        let mut queued = Box::pin(admission.admit_publication("busy"));
        assert!((&mut queued).now_or_never().is_none());
        permits.pop();
        assert!(queued.await.is_ok());
    }
}
