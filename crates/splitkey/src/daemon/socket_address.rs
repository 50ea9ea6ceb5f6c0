//! Where a node's control socket is, and who may be listening there.
//!
//! The socket is a file beside the configuration, so only those who can replace the configuration can
//! create it, and a command finds it even if the configuration is invalid.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::AsRawFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use anyhow::Context;
use rustix::{
    fs::{Mode, OFlags},
    net::SocketAddrUnix,
    process::geteuid,
};
use tokio::net::unix::UCred;

pub struct ControlAddress {
    config_file: PathBuf,
    directory: File,
    name_hash: String,
}

impl ControlAddress {
    pub fn new(config_file: &Path) -> anyhow::Result<Self> {
        let config_file = std::path::absolute(config_file)?;
        let (directory, name) = (config_file.parent().zip(config_file.file_name()))
            .with_context(|| format!("{} is not a file", config_file.display()))?;
        let directory = rustix::fs::open(directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
            .with_context(|| format!("cannot read {}", config_file.display()))?;
        Ok(Self {
            directory: directory.into(),
            name_hash: blake3::hash(name.as_bytes()).to_hex()[..16].into(),
            config_file,
        })
    }

    /// The path goes through the directory's descriptor, because an address has at most 108 bytes.
    fn get_path(&self) -> String {
        let descriptor = self.directory.as_raw_fd();
        format!(
            "/proc/self/fd/{descriptor}/.splitkey-{}.socket",
            self.name_hash
        )
    }

    /// The result is valid for as long as `self` exists.
    pub fn get_socket_address(&self) -> io::Result<SocketAddrUnix> {
        Ok(SocketAddrUnix::new(self.get_path())?)
    }

    pub fn remove_socket_file(&self) -> io::Result<()> {
        fs::remove_file(self.get_path())
    }

    /// Whether `listener` is root, this process's user, or a user who controls the configuration.
    pub fn trusts_listener(&self, listener: &UCred) -> bool {
        let controls = |metadata: fs::Metadata| {
            metadata.uid() == listener.uid()
                || (metadata.gid() == listener.gid()
                    && Mode::from_raw_mode(metadata.mode()).contains(Mode::WGRP))
        };
        listener.uid() == 0
            || listener.uid() == geteuid().as_raw()
            || self.directory.metadata().is_ok_and(controls)
            || self.config_file.metadata().is_ok_and(controls)
    }
}
