//! Unmodified clients download while each origin crashes in turn.

use std::{
    fs,
    io::{self, Read},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
};

use anyhow::Result;
use splitkey_harness::{
    Cluster, RunCommand, identify_version,
    programs::{Apt, Downloader, write_apt_repository},
    wait_until,
};

use super::{IMAGE_SIZE, MIB, create_options, wait_for_descriptors};

/// Forwards the first 2 MiB of each connection's output, and the rest after `release_signal`.
#[derive(Default)]
struct PausingProxy {
    /// The connections that have reached 2 MiB.
    long_connection_count: AtomicUsize,
    release_signal: OnceLock<()>,
}

impl PausingProxy {
    /// Also returns the proxy's base URL.
    fn start(cluster: &Cluster) -> Result<(Arc<Self>, String)> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let url = format!(
            "https://{}:{}",
            cluster.hostname,
            listener.local_addr()?.port()
        );
        let (proxy, edge_address) = (Arc::<Self>::default(), cluster.addresses[0]);
        let shared_proxy = proxy.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let proxy = shared_proxy.clone();
                thread::spawn(move || proxy.forward_connection(&client, edge_address));
            }
        });
        Ok((proxy, url))
    }

    fn forward_connection(&self, client: &TcpStream, edge_address: SocketAddr) -> io::Result<()> {
        let edge = &TcpStream::connect(edge_address)?;
        let copy_output = || {
            if io::copy(&mut edge.take(2 * MIB), &mut &*client)? == 2 * MIB {
                self.long_connection_count.fetch_add(1, SeqCst);
                self.release_signal.wait();
            }
            io::copy(&mut &*edge, &mut &*client)
        };
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &*client, &mut &*edge));
            copy_output().and(client.shutdown(Shutdown::Write))
        })
    }

    /// Crashes each origin while `download_count` downloads are paused, and then releases them.
    fn crash_origins(
        &self,
        cluster: &Cluster,
        download_count: usize,
        descriptor_count: usize,
    ) -> Result<()> {
        let restart_origins = || {
            wait_until("every download is paused", || {
                self.long_connection_count.load(SeqCst) == download_count
            })?;
            wait_for_descriptors(&cluster.origins, descriptor_count)?;
            for origin in &cluster.origins {
                origin.restart()?;
                wait_for_descriptors([origin], descriptor_count)?;
            }
            cluster.wait_until_serving(0)
        };
        let result = restart_origins();
        self.release_signal.get_or_init(|| ());
        result
    }
}

#[test]
fn downloaders_finish_an_image_on_their_first_connection() -> Result<()> {
    use Downloader::*;
    let options = create_options(3).with_edge_setting("relay.send_timeout=5min");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image.iso", 1, IMAGE_SIZE)?;
    let (proxy, base_url) = PausingProxy::start(&cluster)?;
    let check_download = |downloader: Downloader| {
        let (url, directory) = (format!("{base_url}/image.iso"), cluster.create_directory()?);
        let download = downloader.download(&url, &cluster.ca_certificate, &directory)?;
        assert!(download.is_success, "{downloader:?}: {}", download.log);
        assert_eq!(download.content.len() as u64, IMAGE_SIZE);
        assert_eq!(identify_version("/image.iso", 0, &download.content)?, 1);
        anyhow::Ok(())
    };
    let downloaders = [Curl, Wget, Aria2, Python, Chromium];
    thread::scope(|scope| {
        let threads = downloaders.map(|downloader| scope.spawn(move || check_download(downloader)));
        proxy.crash_origins(&cluster, threads.len(), threads.len())?;
        (threads.into_iter()).try_for_each(|thread| thread.join().unwrap())
    })?;
    assert_eq!(proxy.long_connection_count.load(SeqCst), downloaders.len());
    Ok(())
}

#[test]
fn apt_finishes_a_large_package_in_a_pipeline_on_its_first_connection() -> Result<()> {
    const PACKAGES: [(&str, u64); 4] = [("a", 59_000), ("b", 10), ("c", IMAGE_SIZE), ("d", 59_000)];
    let options = create_options(3).with_edge_setting("relay.send_timeout=5min");
    let cluster = Cluster::start_with(options)?;
    let tree = cluster.create_directory()?;
    let package_files = write_apt_repository(&tree, &PACKAGES, 1)?;
    cluster.publish_directory(&tree)?;
    let (proxy, url) = PausingProxy::start(&cluster)?;
    let apt = Apt::configure(&url, &cluster.ca_certificate, cluster.create_directory()?)?;
    apt.create_command(&["update"]).run_checked()?;
    let mut command = apt.create_command(&["download"]);
    command.args(PACKAGES.map(|(name, _)| name));
    thread::scope(|scope| {
        let thread = scope.spawn(|| command.run_checked());
        proxy.crash_origins(&cluster, 1, 1)?;
        thread.join().unwrap()
    })?;
    assert_eq!(proxy.long_connection_count.load(SeqCst), 1);
    for path in package_files {
        let downloaded = fs::read(apt.directory.join(path.file_name().unwrap()))?;
        assert!(downloaded == fs::read(&path)?, "{} differs", path.display());
    }
    Ok(())
}
