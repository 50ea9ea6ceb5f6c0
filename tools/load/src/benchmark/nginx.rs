//! The peer: nginx with TLS 1.3, AES-128-GCM and an ECDSA P-256 certificate.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use splitkey_harness::{
    Target,
    dev_cluster::{Process, ProcessGroup, Signal, TIMEOUT, wait_until},
};

use crate::generator::raise_descriptor_limit;

/// Every nginx that this process starts has the same certificate, so that one client can use several.
static SITE_KEY: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> = LazyLock::new(|| {
    let create_key = || {
        let signing_key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let cert =
            rcgen::CertificateParams::new(["localhost".into()])?.self_signed(&signing_key)?;
        Ok::<_, rcgen::Error>(rcgen::CertifiedKey { cert, signing_key })
    };
    create_key().expect("the algorithm and the name are valid")
});

/// Reserves a port, and writes `site.pem` and `site.key` into the directory of `group`.
pub fn create_target(group: &ProcessGroup) -> Result<Target> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, group.reserve_ports(1)?));
    let target = Target {
        addresses: vec![address],
        hostname: "localhost".into(),
        ca_certificate: group.directory.join("site.pem"),
    };
    fs::write(&target.ca_certificate, SITE_KEY.cert.pem())?;
    let private_key = SITE_KEY.signing_key.serialize_pem();
    fs::write(group.directory.join("site.key"), private_key)?;
    Ok(target)
}

pub struct NginxSettings {
    pub worker_count: usize,
    /// Large buffers give the best throughput; nginx's defaults use the least memory.
    pub has_large_buffers: bool,
    /// Autotuned send buffers of thousands of slow downloads would exhaust the kernel's TCP memory.
    pub limits_send_buffer: bool,
}

#[derive(Clone, Copy)]
pub enum NginxContent<'a> {
    Tree(&'a Path),
    /// Caches the responses of the nginx at this address, over persistent TLS connections.
    CacheOf(SocketAddr),
}

pub struct Nginx {
    pub target: Target,
    pub workers: Vec<Arc<Process>>,
    pub group: ProcessGroup,
    master: Process,
}

impl Nginx {
    pub fn start(
        binary: &Path,
        settings: &NginxSettings,
        content: NginxContent,
        group: ProcessGroup,
    ) -> Result<Self> {
        let target = create_target(&group)?;
        fs::write(
            group.directory.join("nginx.conf"),
            format_config(settings, target.addresses[0], content)?,
        )?;

        let mut command = Command::new(binary);
        command
            .arg("-p")
            .arg(&group.directory)
            .args(["-e", "stderr", "-c", "nginx.conf"]);
        let master = group.spawn(&mut command, "nginx")?;
        let children_path = format!("/proc/{0}/task/{0}/children", master.pid);
        let mut pids = Vec::new();
        wait_until("nginx has started its workers", || {
            pids = fs::read_to_string(&children_path)
                .unwrap_or_default()
                .split_whitespace()
                .flat_map(str::parse)
                .filter(|pid| is_worker(*pid))
                .collect();
            pids.len() == settings.worker_count || !master.is_running()
        })?;
        ensure!(master.is_running(), "nginx exited\n{}", group.read_logs(20));
        Ok(Self {
            target,
            workers: pids
                .into_iter()
                .map(|pid| Process::open(pid).map(Arc::new))
                .collect::<Result<_>>()?,
            group,
            master,
        })
    }

    /// Ends the processes and keeps their files.
    pub fn stop(&self) -> Result<()> {
        self.master.send_signal(Signal::TERM);
        self.master.wait_for_exit(TIMEOUT)
    }
}

/// A caching nginx also has a cache manager and a cache loader.
fn is_worker(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/cmdline"))
        .is_ok_and(|title| title.starts_with("nginx: worker"))
}

/// Returns the directives of the `http` block and of the `server` block.
fn format_content_directives(content: NginxContent) -> (String, String) {
    match content {
        NginxContent::Tree(tree) => (
            String::new(),
            format!("root {tree:?}; location /dists/ {{ open_file_cache_valid 1s; }}"),
        ),
        NginxContent::CacheOf(address) => (
            format!(
                "proxy_cache_path cache levels=1:2 keys_zone=site:128m inactive=1d use_temp_path=off;
                upstream origin {{ server {address}; keepalive 256; keepalive_requests 100000000; }}"
            ),
            "proxy_cache site; proxy_cache_lock on; proxy_cache_revalidate on;
            proxy_http_version 1.1; proxy_set_header Connection \"\"; proxy_ssl_protocols TLSv1.3;
            proxy_buffer_size 16k; proxy_buffers 8 128k;
            location / { proxy_pass https://origin; proxy_cache_valid 1d; }
            location /dists/ { proxy_pass https://origin; proxy_cache_valid 1s; open_file_cache off; }"
                .into(),
        ),
    }
}

fn format_config(
    settings: &NginxSettings,
    address: SocketAddr,
    content: NginxContent,
) -> Result<String> {
    let (http_directives, server_directives) = format_content_directives(content);
    let descriptor_limit = raise_descriptor_limit()?.min(40_000);
    let worker_count = settings.worker_count;
    let buffers = if settings.has_large_buffers {
        "ssl_buffer_size 128k; output_buffers 1 128k;"
    } else {
        ""
    };
    let send_buffer = if settings.limits_send_buffer {
        "sndbuf=128k"
    } else {
        ""
    };
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|module| format!("{module}_temp_path temp;"))
        .join(" ");
    Ok(format!(
        "daemon off;
        user root;
        pid nginx.pid;
        error_log stderr crit;
        worker_processes {worker_count};
        events {{ worker_connections {descriptor_limit}; multi_accept on; }}
        http {{
            access_log off;
            default_type application/octet-stream;
            sendfile on; tcp_nopush on; tcp_nodelay on;
            open_file_cache max=2000 inactive=600s; open_file_cache_valid 600s;
            keepalive_requests 100000000; keepalive_timeout 300s; send_timeout 300s;
            {buffers}
            {temporary_paths}
            {http_directives}
            server {{
                listen {address} ssl reuseport backlog=4096 {send_buffer};
                {server_directives}
                ssl_certificate site.pem; ssl_certificate_key site.key;
                ssl_protocols TLSv1.3;
                ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
                ssl_ecdh_curve X25519:prime256v1;
                ssl_session_cache off; ssl_session_tickets off; ssl_conf_command NumTickets 0;
            }}
        }}"
    ))
}
