//! An S3 server behind a faulty proxy, both of which the regression tests' support code provides.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use splitkey_harness::dev_cluster::fetch_plain_http;
use splitkey_harness::{Node, ProcessGroup, RunCommand, wait_until};

use super::Machines;

const TESTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests");

pub struct BucketServer {
    address: SocketAddr,
    secret_path: PathBuf,
}

impl BucketServer {
    /// It ends with `group`.
    pub fn start(group: &ProcessGroup) -> Result<Self> {
        let (port_path, secret_path) = (
            group.directory.join("bucket-port"),
            group.directory.join("bucket.key"),
        );
        let mut command = Command::new("python3");
        command
            .args(["-m", "regressions.support.bucket"])
            .args([&port_path, &secret_path])
            .current_dir(TESTS_DIRECTORY)
            .env("TMPDIR", &group.directory);
        let process = group.spawn(&mut command, "bucket")?;
        let read_port = || fs::read_to_string(&port_path).ok()?.parse::<u16>().ok();
        wait_until("the S3 server runs", || {
            read_port().is_some() || !process.is_running()
        })?;
        let port = read_port().with_context(|| group.read_logs(40))?;
        Ok(Self {
            address: (Ipv4Addr::LOCALHOST, port).into(),
            secret_path,
        })
    }

    /// The caches are smaller than the site, and objects are deleted at once.
    pub fn list_origin_settings(&self) -> Vec<String> {
        vec![
            "store.url=s3://mirror/site".into(),
            format!("store.endpoint=http://{}", self.address),
            "store.access_key_id=test-key".into(),
            format!(
                "store.secret_access_key_file={}",
                self.secret_path.display()
            ),
            "store.cache_size=32MiB".into(),
            "store.deletion_delay=0s".into(),
        ]
    }

    /// `faults` has the form `OPERATION=FAULT`, or is empty.
    pub fn set_faults(&self, faults: &str) -> Result<()> {
        fetch_plain_http(self.address, &format!("/_faults?{faults}")).map(drop)
    }
}

impl Machines {
    /// Restores the site's catalog on the stopped `spare`, with files of its own, and deletes all of the
    /// content in that rehearsal while `wait` runs.
    pub fn rehearse_restore(&self, spare: &Node, wait: impl FnOnce()) -> Result<()> {
        let directory = tempfile::tempdir_in(&self.cluster.group.directory)?;
        let get_path = |name: &str| directory.path().join(name);
        let write_config = |source: &Path, name: &str, key: &str, value: toml::Value| {
            let mut config: toml::Table = fs::read_to_string(source)?.parse()?;
            let entry = toml::Table::from_iter([
                ("name".into(), spare.name.clone().into()),
                (
                    "address".into(),
                    spare.read_config()?["link_address"].clone(),
                ),
            ]);
            config.insert("origins".into(), vec![entry].into());
            config.insert(key.into(), value);
            if let Some(toml::Value::Table(publishing)) = config.get_mut("publishing") {
                publishing.insert("minimum_retention".into(), "0s".into());
                publishing.insert("retained_generations".into(), 1.into());
            }
            let path = source.with_file_name(name);
            fs::write(&path, config.to_string())?;
            anyhow::Ok(path)
        };
        let data_directory = get_path("data").display().to_string().into();
        let origin_config = write_config(
            &spare.config,
            "rehearsal.toml",
            "data_directory",
            data_directory,
        )?;
        let admin_config = write_config(
            &self.cluster.admin_config,
            "rehearsal.toml",
            "rehearsal",
            true.into(),
        )?;
        let create_command = |arguments: &str, config: &Path| {
            let mut command = Command::new(&self.cluster.binary);
            command
                .args(arguments.split(' '))
                .arg("--config")
                .arg(config);
            command
        };
        (create_command("backup --catalog-only", &self.cluster.admin_config)
            .arg(get_path("backup")))
        .run_checked()?;
        (create_command("restore --rehearsal", &origin_config).arg(get_path("backup")))
            .run_checked()?;
        spare.start_command(&mut create_command("origin", &origin_config))?;
        spare.wait_until_ready()?;
        fs::create_dir(get_path("tree"))?;
        fs::write(get_path("tree/rehearsal"), "rehearsal")?;
        (create_command("publish --delete --max-delete 1000000", &admin_config)
            .arg(get_path("tree")))
        .run_checked()?;
        wait();
        spare.kill()
    }
}
