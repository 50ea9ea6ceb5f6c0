//! The numbered stores in one directory. A damaged store is replaced by one with a higher number.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

const NAME_PREFIX: &str = "pages-";

pub fn format_store_name(number: u64) -> String {
    format!("{NAME_PREFIX}{number}")
}

/// Returns the number and the path of each store.
pub fn list_stores(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut stores = Vec::new();
    for entry in fs::read_dir(directory)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        let number = (name.to_str()).and_then(|name| name.strip_prefix(NAME_PREFIX)?.parse().ok());
        stores.extend(number.map(|number| (number, path)));
    }
    Ok(stores)
}
