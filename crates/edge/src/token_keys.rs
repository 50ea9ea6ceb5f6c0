//! The origins' token keys. A file passes them to the edge's next process, which could not fetch
//! the key of an origin process that has been replaced.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    time::{Instant, SystemTime},
};

use splitkey_link::{
    digest::{TOKEN_LIFETIME, TokenKey, TokenKeyId},
    fleet::HEARTBEAT_INTERVAL,
};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

/// A key, with the time at which it had its stated age.
type Entry = (TokenKey, Instant);

pub struct TokenKeys {
    keys: watch::Sender<HashMap<TokenKeyId, Entry>>,
    path: PathBuf,
    new_key_signal: Notify,
}

impl TokenKeys {
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join("token-keys-1");
        let keys = read_keys(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("cannot read {}: {error}", path.display());
            }
            Vec::new()
        });
        let entries = keys
            .into_iter()
            .map(|key| (key.id(), (key, Instant::now())));
        Self {
            keys: watch::Sender::new(entries.collect()),
            path,
            new_key_signal: Notify::new(),
        }
    }

    pub fn insert_key(&self, key: TokenKey) {
        self.keys.send_modify(|keys| {
            keys.retain(|_, (_, receive_time)| receive_time.elapsed() < TOKEN_LIFETIME * 2);
            if keys.insert(key.id(), (key, Instant::now())).is_none() {
                self.new_key_signal.notify_one();
            }
        });
    }

    /// Whether the key will be retained for at least the lifetime of a token that is issued now.
    pub fn is_fresh(&self, id: TokenKeyId) -> bool {
        (self.keys.borrow().get(&id)).is_some_and(|(_, time)| time.elapsed() < TOKEN_LIFETIME)
    }

    /// Returns the key with its current age. A restarted origin can issue a token before the next
    /// heartbeat fetches its key, so an unknown `id` is awaited for that long.
    pub async fn get_key(&self, id: TokenKeyId) -> Option<TokenKey> {
        let mut keys = self.keys.subscribe();
        let arrival = keys.wait_for(|keys| keys.contains_key(&id));
        let keys = timeout(HEARTBEAT_INTERVAL * 2, arrival).await.ok()?.ok()?;
        Some(update_age(&keys[&id]))
    }

    /// Writes the file after each new key, until the future is dropped. Tokens do not outlast a
    /// power loss, so it is not synced.
    pub async fn save_keys(&self) {
        let temporary_path = self.path.with_extension(std::process::id().to_string());
        loop {
            self.new_key_signal.notified().await;
            let keys = Vec::from_iter(self.keys.borrow().values().map(update_age));
            let content = postcard::to_vec(&(SystemTime::now(), keys));
            let content = content.expect("keys have a postcard encoding");
            let paths = (temporary_path.clone(), self.path.clone());
            let write = move || {
                let result = std::fs::write(&paths.0, content)
                    .and_then(|()| std::fs::rename(&paths.0, &paths.1));
                if let Err(error) = result {
                    tracing::warn!("cannot write {}: {error}", paths.1.display());
                    std::fs::remove_file(&paths.0).ok();
                }
            };
            tokio::task::spawn_blocking(write).await.ok();
        }
    }
}

fn update_age(&(key, receive_time): &Entry) -> TokenKey {
    TokenKey {
        age: key.age.saturating_add(receive_time.elapsed()),
        ..key
    }
}

/// Returns the keys with their current ages.
fn read_keys(path: &Path) -> io::Result<Vec<TokenKey>> {
    let (save_time, mut keys): (SystemTime, Vec<TokenKey>) =
        postcard::from_bytes_exact(&std::fs::read(path)?)
            .map_err(|error| io::Error::other(format!("malformed content: {error:?}")))?;
    let elapsed = save_time.elapsed().map_err(io::Error::other)?;
    for key in &mut keys {
        key.age = key.age.saturating_add(elapsed);
    }
    Ok(keys)
}
