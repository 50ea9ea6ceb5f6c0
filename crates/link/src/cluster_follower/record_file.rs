//! The file in which an edge or a DNS server keeps its [`ClusterRecord`] across restarts.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use super::ClusterRecord;

/// Returns an empty record if the file is absent, unreadable or damaged. The node then follows the
/// first cluster that answers, as a new one does.
pub fn read_record(path: &Path) -> ClusterRecord {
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
        ClusterRecord::default()
    })
}

/// Writes `BLAKE3 hash of the rest ‖ record`, atomically and durably. Blocks.
pub fn write_record(path: &Path, record: &ClusterRecord) -> io::Result<()> {
    let encoding = postcard::to_vec(record).expect("the record has a postcard encoding");
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(Path::new("/"));
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&[blake3::hash(&encoding).as_bytes(), &encoding[..]].concat())?;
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
        write_record(&path, &record).unwrap();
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
