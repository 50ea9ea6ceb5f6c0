//! Copying, filling, slowing and corrupting a node's disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use rand::prelude::*;
use splitkey_harness::{Node, RunCommand};

use super::Machines;

pub(super) const DISK_SIZE: &str = "4G";

/// The fields of the file that faulty_disk.c reads, in their order. The value 0 ends a fault.
#[derive(Clone, Copy)]
pub enum DiskFault {
    SyncDelayMs,
    SyncErrno,
    UnlinkDelayMs,
    PageReadDelayMs,
    PageReadErrno,
    BlobReadDelayMs,
}

impl Machines {
    /// Applies to the node's running and later processes.
    pub fn set_disk_fault(&self, node: &Node, fault: DiskFault, value: i32) -> Result<()> {
        let path = self.get_file_path(node, "disk-faults");
        let file = fs::File::options().write(true).open(path)?;
        Ok(file.write_all_at(&value.to_ne_bytes(), fault as u64 * 4)?)
    }
}

/// Gives a stopped origin's next audit `count` blobs to delete before it lists most of the store.
pub fn create_unreferenced_blobs(node: &Node, count: usize, random: &mut StdRng) -> Result<()> {
    for _ in 0..count {
        let name = format!("blobs/00/00{}-1", hex::encode(random.random::<[u8; 31]>()));
        fs::write(node.data_directory.join(name), [0])?;
    }
    Ok(())
}

pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    clear_directory(destination)?;
    Command::new("cp")
        .arg("-aT")
        .args([source, destination])
        .run_checked()
        .map(drop)
}

pub fn clear_directory(directory: &Path) -> Result<()> {
    Command::new("find")
        .arg(directory)
        .args(["-mindepth", "1", "-delete"])
        .run_checked()
        .map(drop)
}

/// Shrinks the node's file system to what it holds, so that writes fail with ENOSPC.
pub fn fill_disk(node: &Node) -> Result<()> {
    // The remount fails if the node has allocated more since `df` ran.
    splitkey_harness::wait_until("the disk is shrunk", || {
        let output = Command::new("df")
            .args(["--output=used", "-B1"])
            .arg(&node.data_directory)
            .run_checked();
        output
            .and_then(|output| {
                resize_disk(
                    node,
                    output
                        .split_whitespace()
                        .nth(1)
                        .filter(|size| *size != "0")
                        .unwrap_or("1"),
                )
            })
            .is_ok()
    })
}

pub fn free_disk(node: &Node) -> Result<()> {
    resize_disk(node, DISK_SIZE)
}

fn resize_disk(node: &Node, size: &str) -> Result<()> {
    let options = format!("remount,size={size}");
    Command::new("mount")
        .args(["--options-mode=ignore", "-o", &options])
        .arg(&node.data_directory)
        .run_checked()
        .map(drop)
}

/// Flips a bit of, truncates, zeroes or deletes each nonempty file of the node that `is_selected` accepts.
pub fn corrupt_files(
    node: &Node,
    random: &mut StdRng,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<()> {
    let entries = walkdir::WalkDir::new(&node.data_directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    for entry in entries.filter(|entry| entry.file_type().is_file() && is_selected(entry.path())) {
        match corrupt_file(entry.path(), random) {
            // A running node may have deleted it.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => {
                result.with_context(|| format!("cannot corrupt {}", entry.path().display()))?
            }
        }
    }
    Ok(())
}

/// Flips bits all over the databases of the catalog's pages, whose origin may be running.
pub fn corrupt_pages(node: &Node, random: &mut StdRng) {
    let entries = walkdir::WalkDir::new(node.data_directory.join("catalog")).sort_by_file_name();
    for entry in entries
        .into_iter()
        .flatten()
        .filter(|entry| entry.file_name() == "pages.sqlite")
    {
        // The origin may delete the file meanwhile.
        let mut flip_bits = || {
            let file = fs::File::options()
                .read(true)
                .write(true)
                .open(entry.path())?;
            let length = file.metadata()?.len();
            for _ in 0..length / random.random_range(1000..20_000) {
                let (offset, mut byte) = (random.random_range(..length), [0]);
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1 << random.random_range(0..8)], offset)?;
            }
            std::io::Result::Ok(())
        };
        let _ = flip_bits();
    }
}

fn corrupt_file(path: &Path, random: &mut StdRng) -> std::io::Result<()> {
    let bytes = fs::read(path)?;
    if bytes.is_empty() {
        return Ok(());
    }
    let file = fs::File::options().write(true).open(path)?;
    let offset = random.random_range(..bytes.len());
    let result = match random.random_range(0..4) {
        0 => file.write_all_at(
            &[bytes[offset] ^ 1 << random.random_range(0..8)],
            offset as u64,
        ),
        1 => file.set_len(offset as u64),
        2 => file.write_all_at(&vec![0; (bytes.len() - offset).min(4096)], offset as u64),
        _ => fs::remove_file(path),
    };
    match result {
        // A pack has holes, which cannot be written while the disk is full.
        Err(error) if error.kind() == std::io::ErrorKind::StorageFull => {
            file.set_len(offset as u64)
        }
        result => result,
    }
}
