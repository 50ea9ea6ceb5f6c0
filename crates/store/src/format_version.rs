//! Version markers of on-disk formats.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Creates `directory` and its `FORMAT` file durably, or checks that the existing file holds
/// `name` and `version`.
pub fn check_format_version(directory: &Path, name: &str, version: u32) -> io::Result<()> {
    let path = directory.join("FORMAT");
    let expected = format!("{name} {version}");
    match fs::read(&path) {
        Ok(found) if found.trim_ascii() == expected.as_bytes() => Ok(()),
        Ok(found) => {
            let found = String::from_utf8_lossy(found[..found.len().min(80)].trim_ascii());
            let message = format!("unknown format {found:?}; this build reads {expected:?}");
            Err(io::Error::new(io::ErrorKind::InvalidData, message))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            create_marker(directory, &path, &expected)
        }
        Err(error) => Err(error),
    }
    .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn create_marker(directory: &Path, path: &Path, content: &str) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    fs::create_dir_all(&directory)?;
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    writeln!(file, "{content}")?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(&directory)?.sync_all()?;
    // Any ancestor may be new. One that cannot be opened or synced (no read permission, read-only
    // file system) was not created by this program.
    for ancestor in directory.ancestors().skip(1) {
        let _ = File::open(ancestor).and_then(|ancestor| ancestor.sync_all());
    }
    Ok(())
}
