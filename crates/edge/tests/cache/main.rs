//! The cache over a local source, and peer fill over real links.

mod peer_fill;
mod tiers;

use std::{cell::RefCell, future::poll_fn, ops::Range, path::PathBuf};

use rand::prelude::*;
use splitkey_edge::cache::{Cache, CacheError};
use splitkey_store::BlobRef;
use tempfile::TempDir;

/// The directory is deleted when the test's thread ends. Until the test's runtime has stopped, a
/// cache may write a segment, which would create the directory again.
fn create_directory() -> PathBuf {
    thread_local!(static DIRECTORIES: RefCell<Vec<TempDir>> = RefCell::default());
    let directory = TempDir::new().unwrap();
    let path = directory.path().to_owned();
    DIRECTORIES.with_borrow_mut(|directories| directories.push(directory));
    path
}

fn generate_content(seed: u64, size: u64) -> Vec<u8> {
    let mut content = vec![0; size as usize];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

async fn read_range(
    cache: &Cache,
    blob: BlobRef,
    range: Range<u64>,
) -> Result<Vec<u8>, CacheError> {
    let mut reader = cache.open_reader(blob, range.clone());
    let mut content = Vec::new();
    while range.start + (content.len() as u64) < range.end {
        let data = poll_fn(|context| reader.poll_read(context, range.start + content.len() as u64))
            .await?;
        content.extend_from_slice(&data);
    }
    content.truncate((range.end - range.start) as usize);
    Ok(content)
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = std::time::Instant::now();
    while !condition() {
        assert!(start_time.elapsed().as_secs() < 120, "timed out");
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
}

async fn assert_serves(cache: &Cache, content: &[u8]) {
    let blob = BlobRef::from_content(content);
    assert!(read_range(cache, blob, 0..blob.size).await.unwrap() == content);
}
