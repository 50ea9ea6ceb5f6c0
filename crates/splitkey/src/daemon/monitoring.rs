//! `/metrics`, `/health` and `/ready` on a node's `metrics_address`.

mod listener;

use std::{
    sync::{Arc, LazyLock},
    time::UNIX_EPOCH,
};

use axum::{
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
};
use prometheus::{IntGauge, TextEncoder, register_int_gauge, register_int_gauge_vec};
use splitkey_link::{Credentials, Listener};
use tokio_util::sync::CancellationToken;

use super::Daemon;

pub static LAST_RELOAD_SUCCESSFUL: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "splitkey_last_reload_successful",
        "0 if the last reload failed, otherwise 1."
    )
    .expect("the metric's name is valid and unique")
});

pub fn start_server<D: Daemon>(
    listener: Listener,
    node: Arc<D>,
    credentials: Credentials,
    drain_signal: CancellationToken,
) -> anyhow::Result<()> {
    LAST_RELOAD_SUCCESSFUL.set(1);
    register_int_gauge_vec!(
        "splitkey_node_info",
        "Always 1.",
        &["role", "name", "version"]
    )?
    .with_label_values(&[
        D::ROLE.as_str(),
        &credentials.identity().name,
        env!("CARGO_PKG_VERSION"),
    ])
    .set(1);
    let readiness = register_int_gauge!("splitkey_ready", "1 if /ready returns 200, otherwise 0.")?;
    let expiry = register_int_gauge!(
        "splitkey_credential_expiry_timestamp_seconds",
        "When the node's cluster certificate expires."
    )?;

    let router = node.create_monitoring_router();
    let report_readiness = move || async move {
        if drain_signal.is_cancelled() {
            return (StatusCode::SERVICE_UNAVAILABLE, "draining\n".to_owned());
        }
        match (node.check_ready().await).and_then(|()| node.check_capacity()) {
            Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n")),
        }
    };
    let router = router
        .route("/health", get("healthy\n"))
        .route("/ready", get(report_readiness.clone()))
        .route(
            "/metrics",
            get(move || async move {
                readiness.set(report_readiness().await.0.is_success().into());
                let not_after = credentials.identity().not_after.duration_since(UNIX_EPOCH);
                expiry.set(not_after.unwrap_or_default().as_secs() as i64);
                let text = TextEncoder::new().encode_to_string(&prometheus::gather());
                let text =
                    text.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()));
                ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
            }),
        );
    splitkey_link::spawn_supervised(listener::serve_metrics_port(listener, router));
    Ok(())
}
