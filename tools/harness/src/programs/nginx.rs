//! nginx as a mirror's web server, with a cluster's certificate.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};

use crate::{Cluster, wait_until};

/// Serves `root` with `autoindex` until `cluster` is dropped. `directives` join the `server` block.
pub fn start_nginx(cluster: &Cluster, root: &Path, directives: &str) -> Result<SocketAddr> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, cluster.group.reserve_ports(1)?));
    let directory = cluster.create_directory()?;
    let [certificate, key] =
        ["ecdsa.pem", "ecdsa.key"].map(|name| cluster.ca_certificate.with_file_name(name));
    let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|name| format!("{name}_temp_path .;"));
    // The types are those of nginx's own mime.types.
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off; {}
            types {{
                text/html html; text/plain txt; text/xml xml; application/json json;
                application/x-redhat-package-manager rpm;
            }}
            default_type application/octet-stream;
            server {{
                listen {address} ssl; ssl_certificate {certificate:?}; ssl_certificate_key {key:?};
                root {root:?}; autoindex on; {directives}
            }}
        }}",
        temporary_paths.concat()
    );
    fs::write(directory.join("nginx.conf"), config)?;
    let mut command = Command::new("nginx");
    command
        .arg("-p")
        .arg(&directory)
        .args(["-e", "stderr", "-c", "nginx.conf"]);
    let process = cluster.group.spawn(&mut command, "nginx")?;
    wait_until("nginx listens", || {
        TcpStream::connect(address).is_ok() || !process.is_running()
    })?;
    ensure!(process.is_running(), "nginx exited");
    Ok(address)
}
