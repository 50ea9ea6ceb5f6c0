//! Sends a state to another origin. In catalog format 7, the receiver answers the manifest with requests
//! for the pages that it lacks, and then with an empty request.

use std::{io, os::fd::AsFd, sync::Arc, time::Duration};

use bytes::Bytes;
use rustix::net::sockopt::set_tcp_user_timeout;
use splitkey_pages::{Export, LostPages, PageHash, PageStore};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
    task::spawn_blocking,
    time::timeout,
};
use tokio_util::io::SyncIoBridge;

use super::{
    metrics::METRICS,
    storage::{Applied, SnapshotContent, read_snapshot, write_snapshot},
    transport::{Connection, ShutdownOnDrop},
};
use crate::state::CatalogState;

const STALL_TIMEOUT_MILLISECONDS: u32 = 10_000;
/// Covers the peer's disk, which reads or writes thousands of pages for one message.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(60);

/// Blocks.
fn receive_message<Stream: AsyncRead + AsyncWrite + Unpin, T: serde::de::DeserializeOwned>(
    connection: &mut Connection<Stream>,
) -> io::Result<T> {
    Handle::current()
        .block_on(async { timeout(MESSAGE_TIMEOUT, connection.receive_message()).await? })
}

/// Ends the transfer on `socket` when it stalls, or when the guard is dropped: dropping a future does not
/// cancel its blocking task.
pub fn guard_transfer(socket: impl AsFd) -> io::Result<ShutdownOnDrop> {
    set_tcp_user_timeout(&socket, STALL_TIMEOUT_MILLISECONDS)?;
    Ok(ShutdownOnDrop(socket.as_fd().try_clone_to_owned()?))
}

/// `stream` may have no buffered input.
pub async fn send_state<Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    mut stream: Stream,
    applied: Arc<Applied>,
) -> io::Result<Connection<Stream>> {
    let send = move || {
        let export = (applied.catalog.to_stored_state().map(Export::new)).transpose()?;
        let content = match &export {
            Some(export) => SnapshotContent::Paged(export.get_manifest()),
            None => SnapshotContent::Whole(applied.catalog.clone()),
        };
        let length = write_snapshot(&applied.progress, &content, SyncIoBridge::new(&mut stream))?;
        METRICS.sent_bytes.inc_by(length);
        let mut connection = Connection::new(stream);
        while let Some(export) = &export
            && let hashes @ [_, ..] = &receive_message::<_, Vec<PageHash>>(&mut connection)?[..]
        {
            Handle::current()
                .block_on(connection.send_message(&export.read_surviving_records(hashes)?))?;
        }
        Ok(connection)
    };
    spawn_blocking(send).await?
}

/// Returns the state that follows the last message on `connection`. Its new pages go to `store`.
pub async fn receive_state<Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    mut connection: Connection<Stream>,
    store: Arc<PageStore>,
    lost_pages: LostPages,
) -> io::Result<(Applied, Connection<Stream>)> {
    let receive = move || {
        let applied = match read_snapshot(SyncIoBridge::new(connection.read_unframed()))? {
            (progress, SnapshotContent::Whole(catalog)) => {
                Applied::from_snapshot(progress, catalog)
            }
            (progress, SnapshotContent::Paged(manifest)) => {
                let stored = store.pull_value(&manifest, lost_pages, |hashes| {
                    Handle::current().block_on(connection.send_message(&hashes))?;
                    receive_message::<_, Vec<Bytes>>(&mut connection)
                })?;
                Handle::current().block_on(connection.send_message(&Vec::<PageHash>::new()))?;
                Applied::from_snapshot(progress, CatalogState::from_stored_state(stored)?.into())
            }
        };
        Ok((applied, connection))
    };
    spawn_blocking(receive).await?
}
