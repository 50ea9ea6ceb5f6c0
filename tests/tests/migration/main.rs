//! One multi-archive tree, served by nginx and by splitkey.

mod cutover;
mod differences;
mod framing;
mod plain_http;
mod repositories;
mod settings;
mod url_changes;

use std::{
    fs,
    net::SocketAddr,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use splitkey_harness::{
    Cluster, CommandOutput, RunCommand,
    programs::{
        start_nginx, write_apt_repository, write_conda_channel, write_dnf_repository,
        write_python_index,
    },
    write_file,
};

const ARCHIVES: [&str; 5] = ["debian", "fedora", "pypi", "conda", "images"];

const NGINX_DIRECTIVES: &str = r#"
    absolute_redirect off;
    add_header Strict-Transport-Security max-age=31536000 always;
    location ~ ^/pypi(/|$) {
        add_header Strict-Transport-Security max-age=31536000 always;
        add_header Access-Control-Allow-Origin * always;
    }
    location ~ ^/debian-cd(/.*)?$ { return 301 /images$1; }
    location = /help { return 302 https://wiki.example.org/mirror; }
"#;

/// The equivalent of [`NGINX_DIRECTIVES`].
const SETTINGS: &str = r#"
    [[location]]
    prefix = "/"
    headers.Strict-Transport-Security = "max-age=31536000"
    [[location]]
    prefix = "/pypi"
    headers.Access-Control-Allow-Origin = "*"
    [[location]]
    prefix = "/debian-cd"
    redirect = "/images"
    [[location]]
    path = "/help"
    redirect = "https://wiki.example.org/mirror"
    redirect_status = 302
"#;

struct Mirror {
    cluster: Cluster,
    tree: PathBuf,
    nginx_address: SocketAddr,
}

impl Mirror {
    /// Each archive is published under its own prefix, as its synchronization job would.
    fn start() -> Result<Self> {
        let cluster = Cluster::start(3, 1)?;
        let tree = cluster.create_directory()?;
        write_tree(&tree)?;
        let nginx_address = start_nginx(&cluster, &tree, NGINX_DIRECTIVES)?;
        for archive in ARCHIVES {
            let mut command = cluster.create_admin_command(&format!("publish --prefix /{archive}"));
            command.arg(tree.join(archive)).run_checked()?;
        }
        cluster.publish_directory(&tree)?;
        assert!(replace_settings(&cluster, SETTINGS)?.status.success());
        Ok(Self {
            cluster,
            tree,
            nginx_address,
        })
    }

    /// Returns the paths, relative to the root, that have `find`'s `file_type` after symlinks are followed.
    fn list_paths(&self, file_type: &str) -> Result<Vec<String>> {
        let mut command = Command::new("find");
        command
            .arg("-L")
            .arg(&self.tree)
            .args(["-type", file_type, "-printf", "%P\\n"]);
        Ok(command.run_checked()?.lines().map(String::from).collect())
    }
}

fn replace_settings(cluster: &Cluster, text: &str) -> Result<CommandOutput> {
    let file = cluster.create_directory()?.join("settings.toml");
    fs::write(&file, text)?;
    cluster
        .create_admin_command("settings")
        .arg(file)
        .run_unchecked()
}

fn apply_settings(cluster: &Cluster, text: &str) -> Result<()> {
    let output = replace_settings(cluster, text)?;
    anyhow::ensure!(output.status.success(), "{output:?}");
    Ok(())
}

fn write_tree(tree: &Path) -> Result<()> {
    let packages = [("tiny", 10), ("median", 59_000)];
    write_apt_repository(&tree.join("debian"), &packages, 1)?;
    write_dnf_repository(&tree.join("fedora"), &packages, 1)?;
    write_python_index(&tree.join("pypi"), &["1.0", "2.0"])?;
    write_conda_channel(&tree.join("conda"), &["1.0"])?;
    for (path, size) in [
        ("images/12.6/live.iso", 3_000_000),
        ("images/12.6/SHA256SUMS", 200),
        ("images/12.6/empty.txt", 0),
        ("images/.trace", 30),
        ("images/100% café+a&b.txt", 100),
        (
            "images/a-name-that-is-longer-than-the-fifty-columns-of-nginx.tar.xz",
            100,
        ),
    ] {
        write_file(tree, path, 1, size)?;
    }
    fs::create_dir(tree.join("images/empty"))?;
    symlink("12.6", tree.join("images/current"))?;
    symlink("../images/12.6/SHA256SUMS", tree.join("debian/SHA256SUMS"))?;
    let links = ARCHIVES.map(|archive| format!("<a href=\"{archive}/\">{archive}</a>\n"));
    fs::write(tree.join("index.html"), links.concat())?;
    let mut command = Command::new("find");
    command.arg(tree).args([
        "-exec",
        "touch",
        "--no-dereference",
        "--date=2024-05-06 07:08:09Z",
        "{}",
        "+",
    ]);
    command.run_checked().map(drop)
}
