//! An origin's side of the exchange, which bounds what a stranger can cost it.

use std::{net::IpAddr, time::Instant};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::{io::AsyncWriteExt, time::timeout};

use super::{
    EXCHANGE_TIMEOUT, JoinError, JoinReply, JoinRequest, MAX_REQUEST_LENGTH, read_message,
    write_message,
};
use crate::{Rate, RateLimiter, ServerStream, frame::ClientPrefix};

/// For each [`ClientPrefix`].
const REQUEST_RATE: Rate = Rate::new(5, 100);
const MAX_NETWORK_COUNT: usize = 16_384;

pub struct JoinServer {
    handle_request: Box<dyn Fn(JoinRequest) -> BoxFuture<'static, JoinReply> + Send + Sync>,
    limiters: Mutex<quick_cache::unsync::Cache<ClientPrefix, RateLimiter>>,
}

impl JoinServer {
    pub fn new<Handling: Future<Output = JoinReply> + Send + 'static>(
        handle_request: impl Fn(JoinRequest) -> Handling + Send + Sync + 'static,
    ) -> Self {
        Self {
            handle_request: Box::new(move |request| handle_request(request).boxed()),
            limiters: quick_cache::unsync::Cache::new(MAX_NETWORK_COUNT).into(),
        }
    }

    pub(crate) async fn serve_stream(&self, mut stream: ServerStream) -> anyhow::Result<()> {
        let is_within_rate = self.try_record_request(stream.get_ref().0.peer_addr()?.ip());
        let exchange = async {
            let request = read_message(&mut stream, MAX_REQUEST_LENGTH).await?;
            let reply = match is_within_rate {
                true => (self.handle_request)(request).await,
                false => Err(JoinError::Unavailable(format!(
                    "over {} join requests per second from this network",
                    REQUEST_RATE.per_second
                ))),
            };
            write_message(&mut stream, &reply).await?;
            stream.shutdown().await?;
            anyhow::Ok(reply.map(drop)?)
        };
        timeout(EXCHANGE_TIMEOUT, exchange).await?
    }

    fn try_record_request(&self, address: IpAddr) -> bool {
        let network = ClientPrefix::new(address);
        let (mut limiters, now) = (self.limiters.lock(), Instant::now());
        let mut limiter =
            (limiters.get(&network).copied()).unwrap_or(RateLimiter::new(REQUEST_RATE, now));
        let is_allowed = limiter.try_record_event(now);
        limiters.insert(network, limiter);
        is_allowed
    }
}
