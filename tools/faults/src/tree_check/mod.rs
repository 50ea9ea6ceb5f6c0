//! Publishes random trees by prefix, and checks every request path after each change.
//!
//! The kernel's path resolution says what each path must return. Its dates and the resume guard are
//! checked against all that the path has returned before.

mod archive;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use archive::{ARCHIVE_NAMES, Archive, list_request_paths};
use rand::prelude::*;
use splitkey_harness::dev_cluster::DevCluster;
use splitkey_harness::{
    Client, ClusterOptions, Mode, ProcessGroup, Response, RunCommand, find_binary, wait_until,
};

const MAX_REQUEST_DEPTH: usize = 4;

#[derive(clap::Args)]
pub struct TreeOptions {
    /// Seed of all random choices
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of publishes, rollbacks, takedowns and restarts
    #[arg(long, default_value_t = 1000)]
    steps: usize,
    /// Run the first quarter of the steps with this earlier build, and then upgrade
    #[arg(long)]
    previous_binary: Option<PathBuf>,
}

type Archives = [Archive; ARCHIVE_NAMES.len()];

/// What one URL has returned.
#[derive(Default)]
struct PathHistory {
    last_response: Option<(Vec<u8>, String, SystemTime)>,
    has_changed: bool,
}

struct TreeCheck {
    cluster: DevCluster,
    random: StdRng,
    directory: PathBuf,
    archives: Archives,
    generations: Vec<(u64, Archives)>,
    /// The content that is taken down, with its hash.
    takedown: Option<(Vec<u8>, String)>,
    histories: BTreeMap<String, PathHistory>,
    change_count: usize,
    is_upgrade_step: bool,
}

pub fn check_random_trees(options: &TreeOptions) -> Result<()> {
    let (binary, group) = (
        find_binary("splitkey")?,
        ProcessGroup::create(&std::env::temp_dir())?,
    );
    let directory = group.directory.join("site");
    fs::create_dir(&directory)?;
    let first_binary = options.previous_binary.as_ref().unwrap_or(&binary);
    let mut check = TreeCheck {
        cluster: DevCluster::start(first_binary, &ClusterOptions::new(1, 1), &directory, group)?,
        random: StdRng::seed_from_u64(options.seed),
        directory,
        archives: Archives::default(),
        generations: Vec::new(),
        takedown: None,
        histories: BTreeMap::new(),
        change_count: 0,
        is_upgrade_step: false,
    };
    check.publish_site()?;
    for step in 0..options.steps {
        if check.cluster.binary == binary {
            check.is_upgrade_step = false;
            check.run_random_step()?;
        } else if step < options.steps / 4 {
            check.publish_site()?;
        } else {
            check.is_upgrade_step = true;
            check.cluster.binary.clone_from(&binary);
            check.restart_origin()?;
        }
        (check.check_paths())
            .with_context(|| format!("after step {step}: {:#?}", check.archives))?;
    }
    ensure!(check.change_count > 0, "no URL has changed its content");
    let (step_count, change_count) = (options.steps, check.change_count);
    println!("{step_count} steps changed a URL's content {change_count} times, with no violation");
    Ok(())
}

/// An upgrade may change a listing's `<head>`, which holds nothing that was published.
fn strip_html_head(body: &[u8]) -> &[u8] {
    let offset = body.windows(7).position(|window| window == b"</head>");
    &body[offset.unwrap_or(0)..]
}

impl TreeCheck {
    /// Returns the command's standard output.
    fn run_admin_command(&self, arguments: &str) -> Result<String> {
        Command::new(&self.cluster.binary)
            .args(arguments.split(' '))
            .arg("--config")
            .arg(&self.cluster.admin_config)
            .current_dir(&self.directory)
            .env("XDG_CACHE_HOME", &self.cluster.group.directory)
            .run_checked()
    }

    fn write_archives(&self) -> Result<()> {
        (self.archives.iter().zip(ARCHIVE_NAMES))
            .try_for_each(|(archive, name)| archive.write_files(&self.directory.join(name)))
    }

    fn change_archives(&mut self, indexes: &BTreeSet<usize>) -> Result<()> {
        for &index in indexes {
            for _ in 0..self.random.random_range(1..=3) {
                self.archives[index].apply_random_change(&mut self.random);
            }
        }
        self.write_archives()
    }

    fn record_generation(&mut self) -> Result<()> {
        let status: serde_json::Value =
            serde_json::from_str(&self.run_admin_command("status --json")?)?;
        let generation = status["generation"].as_u64().context("no generation")?;
        self.generations.push((generation, self.archives.clone()));
        Ok(())
    }

    /// Uses only what release 0.1.0 has.
    fn publish_site(&mut self) -> Result<()> {
        let index = self.random.random_range(..ARCHIVE_NAMES.len());
        self.change_archives(&[index].into())?;
        self.run_admin_command("publish . --delete")?;
        self.record_generation()
    }

    fn run_random_step(&mut self) -> Result<()> {
        let [index, other_index] =
            [(); 2].map(|()| self.random.random_range(..ARCHIVE_NAMES.len()));
        match self.random.random_range(0..100) {
            0..2 => return self.restart_origin(),
            2..8 => return self.toggle_takedown(),
            8..25 => {
                let age = self.random.random_range(..self.generations.len().min(10));
                let (generation, archives) = &self.generations[self.generations.len() - 1 - age];
                let name = ARCHIVE_NAMES[index];
                self.run_admin_command(&format!("rollback {generation} --prefix /{name}"))?;
                self.archives[index] = archives[index].clone();
                self.write_archives()?;
            }
            _ => self.publish_concurrently(&[index, other_index].into())?,
        }
        self.record_generation()
    }

    fn publish_concurrently(&mut self, indexes: &BTreeSet<usize>) -> Result<()> {
        self.change_archives(indexes)?;
        let check = &*self;
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(indexes.iter().map(|&index| {
                let name = ARCHIVE_NAMES[index];
                let arguments = format!("publish {name} --prefix /{name} --delete --max-delete 99");
                scope.spawn(move || check.run_admin_command(&arguments).map(drop))
            }));
            (threads.into_iter()).try_for_each(|thread| thread.join().expect("a publish panicked"))
        })
    }

    fn toggle_takedown(&mut self) -> Result<()> {
        if let Some((content, hash)) = self.takedown.take() {
            self.run_admin_command(&format!("takedown --lift {hash}"))?;
            // The origin has deleted the blob. This also keeps it for later rollbacks.
            let directory = tempfile::tempdir_in(&self.cluster.group.directory)?;
            fs::write(directory.path().join(&hash), content)?;
            let source = directory.path().display();
            self.run_admin_command(&format!("publish {source} --prefix /lifted"))?;
            return Ok(());
        }
        let is_file = |path: &String| {
            let path = self.directory.join(path);
            path.is_file() && path.canonicalize().is_ok_and(|target| target == path)
        };
        let paths = list_request_paths(MAX_REQUEST_DEPTH).into_iter();
        if let Some(path) = paths.filter(is_file).choose(&mut self.random) {
            self.run_admin_command(&format!("takedown --yes {path}"))?;
            let content = fs::read(self.directory.join(path))?;
            let hash = blake3::hash(&content).to_string();
            self.takedown = Some((content, hash));
        }
        Ok(())
    }

    fn restart_origin(&self) -> Result<()> {
        let origin = &self.cluster.origins[0];
        origin.kill()?;
        let mut command = Command::new(&self.cluster.binary);
        origin.start_command(command.args(["origin", "--config"]).arg(&origin.config))?;
        origin.wait_until_ready()?;
        wait_until("the edge serves", || {
            let response = self.connect().and_then(|mut client| client.get("/", &[]));
            response.is_ok_and(|response| response.status == 200)
        })
    }

    fn connect(&self) -> Result<Client> {
        let cluster = &self.cluster;
        let context = Mode::Sha256.create_context_builder(&cluster.ca_certificate)?;
        Client::connect(cluster.addresses[0], &cluster.hostname, &context.build())
    }

    fn check_paths(&mut self) -> Result<()> {
        let mut client = self.connect()?;
        for path in list_request_paths(MAX_REQUEST_DEPTH) {
            (self.check_path(&mut client, &path)).with_context(|| format!("path /{path}"))?;
        }
        Ok(())
    }

    fn check_path(&mut self, client: &mut Client, path: &str) -> Result<()> {
        let (file_path, url) = (self.directory.join(path), format!("/{path}"));
        if file_path.is_dir() {
            let url = url + "/";
            let listing = client.get(&url, &[])?;
            ensure!(listing.status == 200, "expected a listing: {listing:?}");
            return self.record_response(url, &listing).map(drop);
        }
        let taken_down = self.takedown.as_ref().map(|(content, _)| content);
        let expected = (fs::read(file_path).ok()).filter(|content| Some(content) != taken_down);
        let response = client.get(&url, &[])?;
        let Some(expected) = expected else {
            ensure!(response.status == 404, "expected 404: {response:?}");
            return Ok(());
        };
        ensure!(
            response.status == 200 && response.body == expected,
            "expected {}: {response:?}",
            expected.escape_ascii()
        );
        if self.record_response(url.clone(), &response)? {
            let resumption = client.get(&url, &[("Range", "bytes=2-")])?;
            ensure!(resumption.status == 412, "expected 412: {resumption:?}");
        }
        Ok(())
    }

    /// Checks both validators, and returns whether `url` has ever had other content.
    fn record_response(&mut self, url: String, response: &Response) -> Result<bool> {
        let date = (response.get_header("last-modified")).context("no Last-Modified")?;
        let date = httpdate::parse_http_date(date)?;
        let etag = response.get_header("etag").context("no ETag")?;
        let history = self.histories.entry(url).or_default();
        if let Some((body, last_etag, last_date)) =
            history
                .last_response
                .replace((response.body.clone(), etag.into(), date))
        {
            ensure!(
                body == response.body || etag != last_etag,
                "the ETag was the same for {}: {response:?}",
                body.escape_ascii()
            );
            let is_changed = match self.is_upgrade_step {
                true => strip_html_head(&body) != strip_html_head(&response.body),
                false => body != response.body,
            };
            ensure!(
                date > last_date || date == last_date && !is_changed,
                "Last-Modified was {} for {}: {response:?}",
                httpdate::fmt_http_date(last_date),
                body.escape_ascii()
            );
            history.has_changed |= is_changed;
            self.change_count += usize::from(is_changed);
        }
        Ok(history.has_changed)
    }
}
