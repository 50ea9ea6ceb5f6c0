//! The file in which an edge or a DNS server keeps its [`ClusterRecord`] across restarts.

use std::{
    fmt,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

use super::ClusterRecord;
use crate::{Checkpoint, CredentialFiles};

/// Where a node keeps its record.
#[derive(Clone)]
pub struct RecordPaths {
    pub current: PathBuf,
    /// Names the site while `current` does not: on a new node, and after the loss of its disk.
    /// It lies beside the node's certificate, and is written at enrollment or else by the node.
    pub initial: PathBuf,
}

impl RecordPaths {
    /// For a node without a data directory, and for a command.
    pub fn beside_certificate(credentials: &CredentialFiles) -> Self {
        let path = credentials.certificate.with_extension("cluster-1");
        Self {
            current: path.clone(),
            initial: path,
        }
    }

    pub fn read_record(&self) -> ClusterRecord {
        match read_record(&self.current) {
            record if record.checkpoint.is_some() || !self.initial.exists() => record,
            _ => read_record(&self.initial),
        }
    }

    /// Blocks.
    pub fn write_initial_record(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let record = ClusterRecord {
            checkpoint: Some(checkpoint),
            ..ClusterRecord::default()
        };
        write_checked_file(&self.initial, &record)
    }

    /// Blocks. The certificate's directory may be read-only, so the initial record is optional.
    pub fn write_record(&self, record: &ClusterRecord) -> io::Result<()> {
        let result = write_checked_file(&self.current, record);
        let get_identity = |checkpoint: Checkpoint| checkpoint.identity;
        if let Some(checkpoint) = record.checkpoint
            && read_record(&self.initial).checkpoint.map(get_identity) != Some(checkpoint.identity)
            && let Err(error) = self.write_initial_record(checkpoint)
        {
            tracing::info!("cannot write {:?}: {error}", self.initial);
        }
        result
    }
}

impl fmt::Display for RecordPaths {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.current == self.initial {
            true => write!(formatter, "{:?}", self.current),
            false => write!(formatter, "{:?} and {:?}", self.current, self.initial),
        }
    }
}

/// Returns an empty record if the file is absent, unreadable or damaged. The node then chooses
/// a cluster as a new one does.
fn read_record(path: &Path) -> ClusterRecord {
    read_checked_file(path)
}

/// Reads what [`write_checked_file`] wrote. Returns the default if the file is absent, unreadable or damaged.
pub fn read_checked_file<T: DeserializeOwned + Default>(path: &Path) -> T {
    let record = fs::read(path).and_then(|content| {
        let (hash, encoding) = content.split_at(content.len().min(blake3::OUT_LEN));
        (postcard::from_bytes_exact(encoding).ok())
            .filter(|_| blake3::hash(encoding) == *hash)
            .ok_or_else(|| io::Error::other("the file is damaged"))
    });
    record.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!("ignoring the record of the cluster in {path:?}: {error}");
        }
        T::default()
    })
}

/// Writes `BLAKE3 hash of the rest ‖ record`, atomically and durably. Blocks.
pub fn write_checked_file(path: &Path, record: &impl Serialize) -> io::Result<()> {
    let encoding = postcard::to_vec(record).expect("the record has a postcard encoding");
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(Path::new("/"));
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&[blake3::hash(&encoding).as_bytes(), &encoding[..]].concat())?;
    // An administrator's record is copied to machines where another user reads it.
    (file.as_file()).set_permissions(fs::Permissions::from_mode(0o644))?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster_identity::tests::create_checkpoint;

    #[test]
    fn damaged_file_gives_an_empty_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster");
        let record = ClusterRecord {
            checkpoint: Some(create_checkpoint(1, 2, 2)),
            members: vec![Default::default()],
            revoked_origins: ["stolen".into()].into(),
        };
        write_checked_file(&path, &record).unwrap();
        assert_eq!(read_record(&path), record);
        let content = fs::read(&path).unwrap();
        for index in 0..content.len() {
            let mut flipped = content.clone();
            flipped[index] ^= 1;
            for damaged in [&content[..index], &flipped] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(read_record(&path), ClusterRecord::default());
            }
        }
    }
}
