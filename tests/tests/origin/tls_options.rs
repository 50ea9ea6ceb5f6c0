//! TLS features that split records cannot support, requested by `openssl s_client`.

use std::{
    io::Write,
    process::{Command, Output, Stdio},
};

use anyhow::Result;
use splitkey_harness::{Cluster, TIMEOUT};

use crate::start_cluster;

/// Keeps standard input open after `input`, so that only the server can end the connection.
fn run_openssl_client(cluster: &Cluster, arguments: &[&str], input: &str) -> Result<Output> {
    let mut child = Command::new("timeout")
        .arg(TIMEOUT.as_secs().to_string())
        .args(["openssl", "s_client", "-tls1_2", "-verify_return_error"])
        .args(["-connect", &cluster.addresses[0].to_string(), "-CAfile"])
        .arg(&cluster.ca_certificate)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut stdin = child.stdin.take().unwrap();
    stdin.write_all(input.as_bytes())?;
    Ok(child.wait_with_output()?)
}

#[test]
fn max_fragment_length_selects_passthrough() -> Result<()> {
    const REQUEST: &str = "GET /file HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
    let cluster = start_cluster(1, &[])?;
    let content = "0123456789".repeat(10_000);
    cluster.publish_files(&[("file", content.as_str())])?;
    let read_passthrough_length = || {
        let metrics = cluster.read_metrics().unwrap();
        metrics.sum("splitkey_origin_sent_bytes_total{kind=\"passthrough\"}") as usize
    };
    // The client rejects a record above the negotiated length.
    for length in ["512", "4096"] {
        let output = run_openssl_client(&cluster, &["-quiet", "-maxfraglen", length], REQUEST)?;
        assert!(
            output.status.success() && output.stdout.ends_with(content.as_bytes()),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    splitkey_harness::wait_until("both bodies are counted as passthrough", || {
        read_passthrough_length() >= 2 * content.len()
    })
}

#[test]
fn renegotiation_in_split_mode_gets_an_authentic_fatal_alert() -> Result<()> {
    let cluster = start_cluster(1, &[])?;
    for suite in ["ECDHE-ECDSA-AES128-SHA", "ECDHE-ECDSA-AES128-SHA256"] {
        let output = run_openssl_client(&cluster, &["-cipher", suite], "R\n")?;
        let log = String::from_utf8_lossy(&output.stderr);
        // The library's own reply, which must be discarded, is the warning no_renegotiation.
        assert!(
            log.contains("RENEGOTIATING") && log.contains("alert unexpected message"),
            "{log}"
        );
    }
    assert_eq!(cluster.get(0, "/")?.status, 200);
    Ok(())
}
