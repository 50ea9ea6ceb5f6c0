//! Lets requests pass the committed entries that this origin is still applying, unless those can change
//! their responses (journal/large-publishes.md).

use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::{Instant, sleep_until, timeout};

use super::node::Node;

/// A request that a lookahead affects takes a second barrier, so entries get this long to be applied without one.
const LOOKAHEAD_DELAY: Duration = Duration::from_millis(5);
/// An origin that applies nothing for this long refuses every request, so that edges leave it.
const MAX_APPLY_DURATION: Duration = Duration::from_secs(10);

impl Node {
    pub async fn run_lookahead(&self) {
        let (log, state) = (&self.storage.log, &self.storage.state);
        let (mut commits, mut states) = (log.subscribe_committed(), state.subscribe_applied());
        // The applied entry behind which others wait, and when that ends the lookahead.
        let mut stall = None;
        loop {
            let committed = *commits.borrow_and_update();
            let application = states.wait_for(|applied| applied.progress.log_id >= committed);
            drop(timeout(LOOKAHEAD_DELAY, application).await);
            let applied = states.borrow_and_update().clone();
            let log_id = applied.progress.log_id;
            stall.take_if(|(stalled_id, _)| *stalled_id != log_id);
            let lookahead = log.build_lookahead(&applied, committed);
            drop(applied);
            let deadline = (lookahead.is_some())
                .then(|| {
                    stall
                        .get_or_insert((log_id, Instant::now() + MAX_APPLY_DURATION))
                        .1
                })
                .filter(|deadline| Instant::now() < *deadline);
            self.barrier.set_lookahead(deadline.and(lookahead));
            tokio::select! {
                _ = commits.changed() => {}
                _ = states.changed(), if log_id < committed => {}
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => {}
            }
        }
    }
}
