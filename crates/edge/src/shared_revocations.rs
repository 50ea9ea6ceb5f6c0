//! Passes new revocations between an edge's processes. They share 64 connections to an origin, so with
//! dozens of replaced ones, some have no poll open at any moment.
//!
//! A process reads only what was appended since its start, so a revocation that a restore has lost does
//! not outlast a restart.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    path::Path,
    time::Duration,
};

use splitkey_link::{Endpoint, Role, rpc};
use tokio::{sync::watch, task::spawn_blocking};
use tokio_util::sync::CancellationToken;

const FILE_NAME: &str = "new-revocations";
const READ_INTERVAL: Duration = Duration::from_millis(250);

/// The delimiters keep a truncated key from naming another node.
fn format_keys<'a>(keys: impl Iterator<Item = &'a String>) -> String {
    String::from_iter(keys.map(|key| format!("\n{key};")))
}

fn parse_keys(content: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(content);
    Vec::from_iter(
        text.lines()
            .filter_map(|line| Some(line.strip_suffix(';')?.into())),
    )
}

fn append_text(path: &Path, text: &str) -> io::Result<()> {
    let mut file = (std::fs::File::options().create(true).append(true)).open(path)?;
    file.write_all(text.as_bytes())
}

/// Passes on only the revocations that arrive from now on. Never returns.
pub(crate) async fn share_revocations(
    data_directory: &Path,
    client: &rpc::Client,
    contacts: watch::Receiver<Vec<Endpoint>>,
    handover_signal: &CancellationToken,
) {
    let (path, credentials) = (data_directory.join(FILE_NAME), client.credentials());
    let mut revocations = credentials.subscribe_revocations();
    let mut shared_keys: BTreeSet<String> = revocations.borrow_and_update().clone();
    let start_offset = (tokio::fs::metadata(&path).await).map_or(0, |file| file.len() as usize);
    loop {
        tokio::select! {
            Ok(()) = revocations.changed() => {
                let keys = revocations.borrow_and_update().clone();
                let (path, text) = (path.clone(), format_keys(keys.difference(&shared_keys)));
                shared_keys = keys;
                if !text.is_empty()
                    && let Ok(Err(error)) = spawn_blocking(move || append_text(&path, &text)).await
                {
                    tracing::warn!("cannot append to {FILE_NAME:?} in `data_directory`: {error}");
                }
            }
            () = splitkey_link::wait_for_tick(READ_INTERVAL) => {
                let is_connected = |origin: &Endpoint| client.is_connected(origin, Role::Origin);
                let is_due = handover_signal.is_cancelled() || !contacts.borrow().iter().all(is_connected);
                // The file does not exist before the first revocation, and its writer reports errors.
                if is_due && let Ok(content) = tokio::fs::read(&path).await {
                    let keys = parse_keys(content.get(start_offset..).unwrap_or_default());
                    shared_keys.extend(keys.clone());
                    credentials.add_revocations(keys);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_write_names_no_node_and_spoils_no_later_one() {
        let format_key = |key: &str| format_keys([key.to_owned()].iter());
        let first = format_key("edge-12");
        for length in 0..first.len() {
            let content = [&first[..length], &format_key("origin:a")].concat();
            assert_eq!(parse_keys(content.as_bytes()), ["origin:a"]);
        }
    }
}
