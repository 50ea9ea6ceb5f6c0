//! The history file and its clock.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use splitkey_checker::history::Event;

pub struct Recorder {
    start: Instant,
    file: Mutex<File>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        eprintln!(
            "history time 0 is {}",
            humantime::format_rfc3339_micros(std::time::SystemTime::now())
        );
        Ok(Self {
            start: Instant::now(),
            file: file.into(),
        })
    }

    pub fn get_time(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn record_event(&self, event: Event) {
        let line = serde_json::to_string(&event).expect("an event is serializable") + "\n";
        self.file
            .lock()
            .write_all(line.as_bytes())
            .expect("cannot write the history");
    }

    /// Records an error as an outage, so that the history is still checked.
    pub fn record_outage(&self, result: Result<()>) {
        if let Err(error) = result {
            eprintln!("outage: {error:#}");
            self.record_event(Event::Outage {
                time: self.get_time(),
                error: format!("{error:#}"),
            });
        }
    }
}
