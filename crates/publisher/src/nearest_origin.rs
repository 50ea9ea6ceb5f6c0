//! Remembers the origin that answered a recent command first, so that the next one opens a TLS connection to no other
//! (journal/publish-cost.md).

use std::{fs, time::Duration};

use splitkey_link::Endpoint;

use crate::cache_file::OriginListFile;

/// A command then probes every origin again, since a nearer one may have returned.
const LIFETIME: Duration = Duration::from_secs(60);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(500);

pub(super) struct NearestOrigin {
    /// In the list of origins.
    pub index: usize,
    /// From the start of the connection to the first reply.
    pub reply_time: Duration,
}

fn open_file(origins: &[Endpoint]) -> OriginListFile {
    OriginListFile::new("nearest-origin-v1", origins)
}

impl NearestOrigin {
    pub fn read_from_cache(origins: &[Endpoint]) -> Option<Self> {
        let text = open_file(origins).read_text(LIFETIME)?;
        let (index, microseconds) = text.trim_end().split_once(' ')?;
        Some(Self {
            index: index.parse().ok().filter(|index| *index < origins.len())?,
            reply_time: Duration::from_micros(microseconds.parse().ok()?),
        })
    }

    pub fn write_to_cache(&self, origins: &[Endpoint]) {
        if origins.len() > 1 {
            let text = format!("{} {}\n", self.index, self.reply_time.as_micros());
            open_file(origins).write_text(&text);
        }
    }

    pub fn remove_from_cache(origins: &[Endpoint]) {
        let _ = open_file(origins).path.map(fs::remove_file);
    }

    /// Returns how long a command waits for this origin before it also probes the others.
    pub fn get_hedge_delay(&self) -> Duration {
        (self.reply_time.saturating_mul(2)).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}
