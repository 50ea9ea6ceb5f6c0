//! Large blobs, which origins pass on segment by segment while the upload is in progress.

use std::{fs, process::Command};

use anyhow::{Context, Result};
use splitkey_harness::{
    Cluster, Node, Proxy, RunCommand, identify_version, wait_until, write_file,
};

use crate::list_blob_files;

const IMAGE_SIZE: u64 = (80 << 20) + 12_345;

/// Returns a command that publishes an image, and a proxy for each origin, through which it connects.
fn create_proxied_publish(cluster: &Cluster) -> Result<(Command, Vec<Proxy>)> {
    let mut config: toml::Table = fs::read_to_string(&cluster.admin_config)?.parse()?;
    let mut proxies = Vec::new();
    for endpoint in config["origins"].as_array_mut().context("no origins")? {
        let proxy = Proxy::start(
            endpoint["address"]
                .as_str()
                .context("no address")?
                .parse()?,
        )?;
        proxy.hold_new_uploads_after(Some(5 << 20));
        endpoint["address"] = proxy.address.to_string().into();
        proxies.push(proxy);
    }
    fs::write(&cluster.admin_config, toml::to_string(&config)?)?;
    let root = cluster.create_directory()?;
    write_file(&root, "/image", 1, IMAGE_SIZE)?;
    let mut command = cluster.create_admin_command("publish");
    command.arg(root);
    Ok((command, proxies))
}

/// Waits until the upload is held and its origin has passed on segments. Returns that origin's index.
fn wait_for_forwarding(cluster: &Cluster, proxies: &[Proxy]) -> Result<usize> {
    let mut index = None;
    wait_until("an origin forwards a partial upload", || {
        index = proxies
            .iter()
            .zip(&cluster.origins)
            .position(|(proxy, origin)| {
                proxy.is_holding()
                    && (origin.read_metrics()).is_ok_and(|metrics| {
                        metrics.sum("splitkey_origin_replication_bytes_total") > 0.0
                    })
            });
        index.is_some()
    })?;
    index.context("no upload is held")
}

fn wait_for_empty_staging(origin: &Node) -> Result<()> {
    wait_until("no partial blob is left", || {
        fs::read_dir(origin.data_directory.join("blobs/staging"))
            .is_ok_and(|files| files.count() == 0)
    })
}

#[test]
fn upload_survives_the_death_of_its_origin_and_a_paused_peer() -> Result<()> {
    let cluster = Cluster::start(5, 1)?;
    cluster
        .origins
        .iter()
        .try_for_each(Node::wait_until_ready)?;
    let (mut command, proxies) = create_proxied_publish(&cluster)?;
    let publisher = std::thread::spawn(move || command.args(["--timeout", "2m"]).run_checked());
    let index = wait_for_forwarding(&cluster, &proxies)?;
    let (killed, paused) = (&cluster.origins[index], &cluster.origins[(index + 2) % 5]);
    paused.pause_and_wait()?;
    killed.kill()?;
    proxies
        .iter()
        .for_each(|proxy| proxy.hold_new_uploads_after(None));
    proxies.iter().for_each(Proxy::cut_connections);
    publisher.join().unwrap()?;
    let has_image = |origin: &&Node| list_blob_files(origin).len() == 1;
    assert_eq!(cluster.origins.iter().filter(has_image).count(), 3);

    paused.resume();
    killed.restart()?;
    for origin in &cluster.origins {
        wait_until("the origin has the image", || has_image(&origin))?;
        let stored = fs::read(list_blob_files(origin).pop_first().unwrap())?;
        assert_eq!(
            identify_version("/image", 0, &stored[..IMAGE_SIZE as usize])?,
            1
        );
        wait_for_empty_staging(origin)?;
    }
    Ok(())
}

#[test]
fn interrupted_upload_leaves_no_file_on_any_origin() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let (mut command, proxies) = create_proxied_publish(&cluster)?;
    let publisher = cluster.group.spawn(&mut command, "publisher")?;
    wait_for_forwarding(&cluster, &proxies)?;
    publisher.send_signal(splitkey_harness::Signal::KILL);
    publisher.wait_for_exit(splitkey_harness::TIMEOUT)?;
    proxies.iter().for_each(Proxy::cut_connections);
    for origin in &cluster.origins {
        wait_for_empty_staging(origin)?;
        assert!(list_blob_files(origin).is_empty());
    }
    Ok(())
}
