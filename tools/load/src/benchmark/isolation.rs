//! Keeps the client, earlier runs and the kernel's caches from biasing a server's figures.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustix::fs::{Advice, FallocateFlags, MemfdFlags, fadvise, fallocate, memfd_create, syncfs};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use splitkey_harness::dev_cluster::Process;

/// Gives each server process one CPU, and the client the rest.
pub struct CpuAllocation {
    server_cpus: Vec<usize>,
    client_cpus: Vec<usize>,
    is_enforced: bool,
}

impl CpuAllocation {
    /// Servers get at most half of the usable CPUs, and share them if `process_count` is larger.
    pub fn new(process_count: usize, is_enforced: bool) -> Result<Self> {
        let usable = sched_getaffinity(None)?;
        let mut server_cpus =
            Vec::from_iter((0..CpuSet::MAX_CPU).filter(|cpu| usable.is_set(*cpu)));
        let client_cpus = server_cpus.split_off(process_count.min(server_cpus.len() / 2));
        Ok(Self {
            is_enforced: is_enforced && !server_cpus.is_empty(),
            server_cpus,
            client_cpus,
        })
    }

    /// Pins `processes` to consecutive server CPUs from `first_index` on.
    pub fn pin_servers(&self, processes: &[Arc<Process>], first_index: usize) -> Result<()> {
        let cpus = self.server_cpus.iter().cycle().skip(first_index);
        for (process, cpu) in processes.iter().zip(cpus).filter(|_| self.is_enforced) {
            pin_process(process, &create_cpu_set(&[*cpu]))?;
        }
        Ok(())
    }

    /// Pins the calling thread, and the threads that it starts, to the client's CPUs.
    pub fn pin_client(&self) -> Result<()> {
        if self.is_enforced {
            sched_setaffinity(None, &create_cpu_set(&self.client_cpus))?;
        }
        Ok(())
    }
}

pub fn pin_process(process: &Process, cpus: &CpuSet) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{}/task", process.pid))? {
        let thread_id = thread?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), cpus) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error).context("cannot pin a server thread"),
        }
    }
    Ok(())
}

fn create_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|cpu| set.set(*cpu));
    set
}

/// Touches and frees `size` bytes, or half of the free memory if that is less. A virtual machine's
/// first use of a page costs up to 25 times a later one. A guest may return free blocks of 2 MiB to its
/// host, so the returned files keep one page of each allocated.
pub fn prefault_memory(size: u64) -> Result<Vec<File>> {
    const FILE_SIZE: u64 = 128 << 20;
    const BLOCK_SIZE: usize = 2 << 20;
    const KEPT_SIZE: u64 = 4096;
    let system = rustix::system::sysinfo();
    let size = size.min(system.freeram * u64::from(system.mem_unit) / 2);
    let list_offsets = || (0..FILE_SIZE).step_by(BLOCK_SIZE);
    let block = vec![1; BLOCK_SIZE];
    let files = (0..size / FILE_SIZE).into_par_iter().map(|_| {
        let file = File::from(memfd_create("prefault", MemfdFlags::CLOEXEC)?);
        list_offsets().try_for_each(|offset| file.write_all_at(&block, offset))?;
        Ok(file)
    });
    let files: Vec<_> = files.collect::<Result<_>>()?;
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    files.par_iter().try_for_each(|file| {
        list_offsets()
            .try_for_each(|offset| fallocate(file, flags, offset, BLOCK_SIZE as u64 - KEPT_SIZE))
    })?;
    Ok(files)
}

/// Drops the whole machine's page, inode and directory caches.
pub fn drop_kernel_caches() -> Result<()> {
    rustix::fs::sync();
    fs::write("/proc/sys/vm/drop_caches", "3").context("--dedicated needs root")
}

/// Drops the content of the files under `directory` from the page cache. Their inodes stay cached.
pub fn evict_files(directory: &Path) -> Result<()> {
    syncfs(File::open(directory)?)?;
    visit_files(directory, |file| {
        Ok(fadvise(file, 0, None, Advice::DontNeed)?)
    })
}

/// Frees the memory and blocks of the files under `directory`. Deleting them would slow the next
/// server, because ext4 without a journal skips recently freed inodes one by one.
pub fn truncate_files(directory: &Path) -> Result<()> {
    visit_files(directory, |file| Ok(file.set_len(0)?))
}

/// Deletes the files under `directory` in parallel. One thread needs minutes for a million files.
pub fn delete_files(directory: &Path) {
    // The directory's owner deletes what remains.
    list_files(directory).for_each(|path| drop(fs::remove_file(path)));
}

/// Skips files that are deleted meanwhile.
fn visit_files(directory: &Path, visit: impl Fn(File) -> Result<()> + Sync + Send) -> Result<()> {
    list_files(directory)
        .filter_map(|path| File::options().write(true).open(path).ok())
        .try_for_each(visit)
}

/// Each thread gets consecutive paths, so that threads seldom wait for one directory's lock.
fn list_files(directory: &Path) -> impl ParallelIterator<Item = PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    Vec::from_iter(files.map(walkdir::DirEntry::into_path)).into_par_iter()
}
