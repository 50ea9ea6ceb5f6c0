//! Times publishing through the command line, on three origins and one edge. All files are written
//! under `TMPDIR`.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use splitkey_harness::{Cluster, Mode, RunCommand, identify_version, wait_until, write_file};

const RUN_COUNT: u32 = 5;
const FILES_PER_PREFIX: usize = 100_000;

#[derive(clap::Subcommand)]
pub enum Scenario {
    /// Publish 100 changed files into a large catalog while a client sends requests
    Incremental {
        #[arg(long, default_value_t = 5_000_000)]
        paths: usize,
        /// How many of the paths have a content of their own; each takes 12 KiB under TMPDIR
        #[arg(long, default_value_t = 1_000_000)]
        blobs: usize,
    },
    /// Republish an unchanged tree, alternating with `rsync -an`
    Unchanged {
        #[arg(long, default_value_t = 1_000_000)]
        files: usize,
    },
    /// Publish new files, alternating with three parallel runs of `cp -r` and `sync`
    Upload {
        #[arg(long, default_value_t = 1)]
        files: usize,
        #[arg(long, default_value = "4GB")]
        size: ByteSize,
    },
}

/// Paths like those of a Debian pool: 72 bytes long, 20 to a directory.
fn get_pool_path(index: usize) -> String {
    let package = format!("libpackage{:06}", index / 20);
    format!(
        "pool/main/{:02}/{package}/{package}-component{:02}_1.2.3-4_amd64.deb",
        index / 20 % 50,
        index % 20
    )
}

fn create_seeded_tree(
    cluster: &Cluster,
    paths: &[String],
    version: u32,
    size: u64,
) -> Result<PathBuf> {
    let root = cluster.create_directory()?;
    paths
        .par_iter()
        .try_for_each(|path| write_file(&root, path, version, size))?;
    Ok(root)
}

/// The files are sparse and share 1,000 contents, which affects neither the scan nor the catalog.
fn create_sparse_tree(cluster: &Cluster, file_count: usize) -> Result<PathBuf> {
    let root = cluster.create_directory()?;
    (0..file_count).into_par_iter().try_for_each(|index| {
        let path = root.join(get_pool_path(index));
        fs::create_dir_all(path.parent().unwrap_or(&root))?;
        File::create(path)?.set_len(index as u64 % 1000)
    })?;
    sync_file_system(&root)?;
    // The publisher does not cache the hashes of files this new.
    std::thread::sleep(Duration::from_secs(3));
    Ok(root)
}

fn sync_file_system(path: &Path) -> Result<()> {
    Command::new("sync")
        .arg("-f")
        .arg(path)
        .run_checked()
        .map(drop)
}

fn measure_seconds<T>(action: impl FnOnce() -> Result<T>) -> Result<f64> {
    let start = Instant::now();
    action().map(|_| start.elapsed().as_secs_f64())
}

fn time_publish(cluster: &Cluster, root: &Path, options: &[&str]) -> Result<f64> {
    let mut command = cluster.create_admin_command("publish");
    command.env("XDG_CACHE_HOME", &cluster.group.directory);
    measure_seconds(|| command.arg(root).args(options).run_checked())
}

/// Prints the duration that `action` returns, and the slowest of the requests sent meanwhile.
fn report_with_requests(
    cluster: &Cluster,
    label: &str,
    action: impl FnOnce() -> Result<f64> + Send,
) -> Result<()> {
    let mut client = cluster.connect(0, Mode::Sha1)?;
    std::thread::scope(|scope| {
        let (action, mut request_count, mut slowest) = (scope.spawn(action), 0, 0f64);
        while !action.is_finished() {
            let start = Instant::now();
            ensure!(
                client.get("/probe", &[])?.body == b"probe",
                "a request failed during: {label}"
            );
            slowest = slowest.max(start.elapsed().as_secs_f64() * 1e3);
            request_count += 1;
        }
        let seconds = action.join().expect("the action does not panic")?;
        println!("{label}: {seconds:.3} s; slowest of {request_count} requests: {slowest:.1} ms");
        Ok(())
    })
}

fn run_incremental(path_count: usize, blob_count: usize) -> Result<()> {
    let cluster = &Cluster::start(3, 1)?;
    cluster.publish_files(&[("probe", "probe")])?;
    let root = create_sparse_tree(cluster, FILES_PER_PREFIX)?;
    let prefix_count = path_count.div_ceil(FILES_PER_PREFIX);
    let path_count = prefix_count * FILES_PER_PREFIX;
    report_with_requests(cluster, "no publish", || {
        std::thread::sleep(Duration::from_secs(1));
        Ok(1.0)
    })?;
    let read_memory = || cluster.origins[1].get_process().read_anonymous_memory();
    let initial_memory = read_memory()?;
    report_with_requests(cluster, &format!("import of {path_count} paths"), || {
        (0..prefix_count)
            .map(|index| {
                if index * FILES_PER_PREFIX < blob_count {
                    (0..FILES_PER_PREFIX)
                        .into_par_iter()
                        .try_for_each(|file_index| {
                            fs::write(
                                root.join(get_pool_path(file_index)),
                                format!("{index} {file_index}"),
                            )
                        })?;
                }
                time_publish(cluster, &root, &["--prefix", &format!("mirror{index}")])
            })
            .sum()
    })?;
    for version in 1..=RUN_COUNT {
        let paths = Vec::from_iter((0..100).map(|index| {
            let file_index = (index * 7919 + version as usize * 104_729) % FILES_PER_PREFIX;
            format!(
                "/mirror{}/{}",
                index % prefix_count,
                get_pool_path(file_index)
            )
        }));
        let changes = create_seeded_tree(cluster, &paths, version, 59_000)?;
        report_with_requests(cluster, "100 changed files", || {
            time_publish(cluster, &changes, &[])
        })?;
        let first_request = measure_seconds(|| cluster.get(0, &paths[0]))?;
        println!(
            "  first request for a changed file: {:.1} ms",
            first_request * 1e3
        );
        for path in &paths {
            ensure!(
                identify_version(path, 0, &cluster.get(0, path)?.body)? == version,
                "{path} is stale"
            );
        }
    }
    println!(
        "origin memory: {} bytes per path",
        (read_memory()? - initial_memory) / path_count as u64
    );
    let generation = cluster.get_generation()?;
    for command_line in ["remove mirror0".into(), format!("rollback {generation}")] {
        report_with_requests(
            cluster,
            &format!("{command_line} ({FILES_PER_PREFIX} files)"),
            || measure_seconds(|| cluster.create_admin_command(&command_line).run_checked()),
        )?;
    }
    report_recovery(cluster)
}

/// Times an origin's restart, its audit, and its catch-up from an empty disk.
fn report_recovery(cluster: &Cluster) -> Result<()> {
    let origin = &cluster.origins[1];
    let garbage = origin
        .data_directory
        .join(format!("blobs/ff/{}-0", "f".repeat(64)));
    let config = fs::read(&origin.config)?;
    println!(
        "origin restart: {:.1} s",
        measure_seconds(|| origin.restart())?
    );
    origin.set_config("publishing.audit_interval", "100ms")?;
    origin.restart()?;
    let wait_for_collection = || {
        File::create(&garbage)?;
        wait_until("garbage is collected", || !garbage.exists())
    };
    wait_for_collection()?;
    println!("audit: {:.1} s", measure_seconds(wait_for_collection)?);

    origin.kill()?;
    fs::write(&origin.config, config)?;
    fs::remove_dir_all(&origin.data_directory)?;
    let start = Instant::now();
    let count_missing = || anyhow::Ok(origin.read_metrics()?.sum("splitkey_origin_missing_blobs"));
    origin.restart()?;
    println!(
        "restart with an empty disk: {:.1} s",
        start.elapsed().as_secs_f64()
    );
    wait_until("the catch-up begins", || {
        count_missing().is_ok_and(|count| count > 0.0)
    })?;
    println!(
        "copying begins after {:.1} s",
        start.elapsed().as_secs_f64()
    );
    let paths = Vec::from_iter((0..100).map(get_pool_path));
    let changes = create_seeded_tree(cluster, &paths, 1, 59_000)?;
    println!(
        "100 new files while it lacks {} blobs: {:.2} s",
        count_missing()?,
        time_publish(cluster, &changes, &[])?
    );
    while count_missing()? > 0.0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    println!(
        "every blob is back after {:.1} s",
        start.elapsed().as_secs_f64()
    );
    Ok(())
}

fn run_unchanged(file_count: usize) -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let root = create_sparse_tree(&cluster, file_count)?;
    println!(
        "first publish: {:.2} s",
        time_publish(&cluster, &root, &["--delete"])?
    );
    for _ in 0..RUN_COUNT {
        let rsync = measure_seconds(|| {
            Command::new("rsync")
                .arg("-an")
                .args([root.join(""), root.join("")])
                .run_checked()
        })?;
        let publish = time_publish(&cluster, &root, &["--delete"])?;
        println!(
            "publish {publish:.2} s, rsync -an {rsync:.2} s, ratio {:.2}",
            publish / rsync
        );
    }
    for version in 1..=RUN_COUNT {
        (0..100).try_for_each(|index| {
            write_file(
                &root,
                &get_pool_path(index * 7919 % file_count),
                version,
                59_000,
            )
        })?;
        println!(
            "with 100 changed files: {:.2} s",
            time_publish(&cluster, &root, &["--delete"])?
        );
    }
    Ok(())
}

fn run_upload(file_count: usize, size: u64, version: u32) -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let paths = Vec::from_iter((0..file_count).map(get_pool_path));
    let root = create_seeded_tree(&cluster, &paths, version, size)?;
    let copies = cluster.create_directory()?;
    sync_file_system(&root)?;
    let copy = measure_seconds(|| {
        ["a", "b", "c"].par_iter().try_for_each(|name| {
            Command::new("cp")
                .args(["-r", "--reflink=never"])
                .args([&root, &copies.join(name)])
                .run_checked()
                .map(drop)
        })?;
        sync_file_system(&root)
    })?;
    fs::remove_dir_all(copies)?;
    sync_file_system(&root)?;
    let publish = time_publish(&cluster, &root, &[])?;
    let exported = cluster.create_directory()?;
    let export = measure_seconds(|| {
        cluster
            .create_admin_command("export")
            .arg(&exported)
            .run_checked()
    })?;
    Command::new("diff")
        .arg("-r")
        .args([&root, &exported])
        .run_checked()?;
    println!(
        "publish {publish:.2} s ({:.0} files/s, {:.0} MB/s), copies {copy:.2} s, ratio {:.2}; export {export:.2} s",
        file_count as f64 / publish,
        (file_count as u64 * size) as f64 / publish / 1e6,
        publish / copy,
    );
    Ok(())
}

pub fn run_scenario(scenario: Scenario) -> Result<()> {
    match scenario {
        Scenario::Incremental { paths, blobs } => run_incremental(paths, blobs),
        Scenario::Unchanged { files } => run_unchanged(files),
        Scenario::Upload { files, size } => {
            (1..=3).try_for_each(|version| run_upload(files, size.0, version))
        }
    }
}
