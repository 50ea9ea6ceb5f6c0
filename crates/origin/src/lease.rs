//! Lets edges renew the leases that keep the blobs of digest-mode downloads from being collected.

use std::sync::LazyLock;

use axum::{Router, routing::post};
use prometheus::{IntCounter, register_int_counter};
use splitkey_link::{
    digest::LEASE_PATH,
    rpc::{Postcard, estimate_wire_length},
};
use splitkey_store::{BlobRef, BlobStore};

use crate::metrics::{SentKind, count_sent_bytes};

static RENEWALS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_lease_renewals_total",
        "Renewals of leases on blobs that digest-mode clients are reading"
    )
    .expect("the metric is registered once")
});

pub fn build_router(store: BlobStore) -> Router {
    LazyLock::force(&RENEWALS);
    let renew = async move |Postcard(blobs): Postcard<Vec<BlobRef>>| {
        let renewed = blobs.into_iter().filter(|blob| store.renew_lease(*blob));
        RENEWALS.inc_by(renewed.count() as u64);
        count_sent_bytes(SentKind::Control, estimate_wire_length(&()));
    };
    Router::new().route(LEASE_PATH, post(renew))
}
