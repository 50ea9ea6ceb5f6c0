//! A client whose connection is cut reports a failure instead of using a prefix of the body.

use std::{fs, path::Path, process::Command};

use anyhow::Result;
use splitkey_faulty_edge::Fault;
use splitkey_harness::{
    Cluster, RunCommand,
    programs::{
        PythonInstaller, create_client_command, create_lftp_command, create_micromamba_command,
        write_conda_channel, write_dnf_repository, write_python_index,
    },
    write_file,
};

use crate::start_faulty_edge;

/// One record of the body arrives.
const INTACT_LENGTH: u64 = 20_000;
const SIZE: u64 = 200_000;

/// Publishes the tree of `write_tree`, which returns the expected content of `output_path`. Each of
/// `clients` must write that file without a fault, and must fail when its connections are cut.
fn check_clients<T: std::fmt::Debug>(
    write_tree: impl FnOnce(&Path) -> Result<Vec<u8>>,
    output_path: &str,
    clients: &[T],
    create_command: impl Fn(&T, &Cluster, &Path) -> Command,
) -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = start_faulty_edge(&cluster)?;
    let tree = cluster.create_directory()?;
    let expected = write_tree(&tree)?;
    cluster.publish_directory(&tree)?;
    let mut accepted_faults = Vec::new();
    for client in clients {
        edge.clear_fault();
        let directory = cluster.create_directory()?;
        create_command(client, &cluster, &directory).run_checked()?;
        assert!(
            fs::read(directory.join(output_path))? == expected,
            "{client:?} wrote wrong content without a fault"
        );
        for fault in [Fault::TruncateBetweenRecords, Fault::TruncateInsideRecord] {
            let injection = edge.inject_fault(fault, INTACT_LENGTH);
            let directory = cluster.create_directory()?;
            let output = create_command(client, &cluster, &directory).run_unchecked()?;
            assert!(injection.get_count() > 0, "{client:?}: {output:?}");
            assert!(
                !matches!(output.status.code(), None | Some(137)),
                "{output:?}"
            );
            if output.status.success() {
                accepted_faults.push((client, fault));
            }
        }
    }
    assert!(
        accepted_faults.is_empty(),
        "exit status 0: {accepted_faults:#?}"
    );
    Ok(())
}

fn write_data_file(tree: &Path) -> Result<Vec<u8>> {
    write_file(tree, "data", 1, SIZE)?;
    Ok(fs::read(tree.join("data"))?)
}

/// `program` gets `option`, a script that saves the URL as `data`, and the URL.
fn check_scripts(program: &str, option: &str, scripts: &[impl AsRef<str>]) -> Result<()> {
    let scripts = Vec::from_iter(scripts.iter().map(AsRef::as_ref));
    check_clients(
        write_data_file,
        "data",
        &scripts,
        |script, cluster, directory| {
            let mut command = create_client_command(program, &cluster.ca_certificate, directory);
            command.args([option, script, &cluster.get_url(0, "/data")]);
            command
        },
    )
}

#[test]
fn python_detects_truncation() -> Result<()> {
    let scripts = [
        "r = urlopen(url); copyfileobj(r, file)",
        "r = urlopen(Request(url, headers={'User-Agent': 'Mozilla/5.0'})); copyfileobj(r, file)",
        "r = urlopen(Request(url, headers={'Accept-Encoding': 'gzip'})); file.writelines(r)",
        "c = HTTPSConnection(url.split('/')[2]); c.request('GET', '/data'); r = c.getresponse(); copyfileobj(r, file)",
        "r = urllib3.PoolManager(ca_certs=os.environ['SSL_CERT_FILE']).request('GET', url, preload_content=False); copyfileobj(r, file)",
        "r = requests.get(url); file.write(r.content)",
        "r = requests.get(url, stream=True, headers={'user-agent': 'tool'}); copyfileobj(r.raw, file)",
    ]
    .map(|statements| {
        let length_operator = if statements.contains("urlopen(") { "in" } else { "not in" };
        format!(
            "import os, requests, sys, urllib3\nfrom http.client import HTTPSConnection\n\
             from shutil import copyfileobj\nfrom urllib.request import Request, urlopen\n\
             url, file = sys.argv[1], open('data', 'wb')\n{statements}\n\
             assert r.headers['Transfer-Encoding'] == 'chunked'\n\
             assert 'Content-Length' {length_operator} r.headers\nfile.close()"
        )
    });
    check_scripts("/usr/bin/python3", "-c", &scripts)
}

#[test]
fn node_detects_truncation() -> Result<()> {
    let scripts = [
        "fetch(process.argv[1]).then(r => r.arrayBuffer()).then(b => fs.writeFileSync('data', Buffer.from(b)))",
        "https.get(process.argv[1], r => stream.promises.pipeline(r, fs.createWriteStream('data')))",
    ];
    check_scripts("node", "-e", &scripts)
}

#[test]
fn ruby_detects_truncation() -> Result<()> {
    let scripts = [
        "require 'net/http'; File.binwrite('data', Net::HTTP.get(URI(ARGV[0])))",
        "require 'open-uri'; File.binwrite('data', URI.open(ARGV[0]).read)",
    ];
    check_scripts("ruby", "-e", &scripts)
}

#[test]
fn java_detects_truncation() -> Result<()> {
    let statements = [
        "Files.copy(url.toURL().openStream(), path)",
        "HttpClient.newHttpClient().send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofFile(path))",
    ];
    check_clients(
        write_data_file,
        "data",
        &statements,
        |statement, cluster, directory| {
            let source = format!(
                "import java.net.http.*; import java.nio.file.*; class Main {{
                public static void main(String[] arguments) throws Exception {{
                    var url = java.net.URI.create(arguments[0]); var path = Path.of(\"data\");
                    {statement}; }} }}"
            );
            let script = "echo \"$1\" >Main.java && keytool -importcert -noprompt -file \"$SSL_CERT_FILE\" \
            -keystore trust -storepass password && exec java -XX:TieredStopAtLevel=1 \
            -Djavax.net.ssl.trustStore=trust -Djavax.net.ssl.trustStorePassword=password Main.java \"$2\"";
            let mut command = create_client_command("sh", &cluster.ca_certificate, directory);
            command.args(["-c", script, "sh", &source, &cluster.get_url(0, "/data")]);
            command
        },
    )
}

/// rclone also stands for Go's `net/http`.
#[test]
fn rclone_detects_truncation() -> Result<()> {
    let scripts = [
        r#"rclone copy --low-level-retries=1 --retries=1 --http-url "${0%data}" :http:data ."#,
        r#"rclone copyurl --retries=1 "$0" data"#,
    ];
    check_scripts("sh", "-c", &scripts)
}

#[test]
fn lftp_detects_truncation() -> Result<()> {
    check_clients(
        write_data_file,
        "data",
        &["get"],
        |verb, cluster, directory| {
            let script = format!("{verb} {}", cluster.get_url(0, "/data"));
            create_lftp_command(&script, &cluster.ca_certificate, directory)
        },
    )
}

#[test]
fn pacman_detects_a_truncated_database() -> Result<()> {
    let write_tree = |tree: &Path| {
        write_file(tree, "demo-1-1/files", 1, SIZE)?;
        let mut tar = Command::new("tar");
        tar.args(["-cf", "core.db", "demo-1-1"]).current_dir(tree);
        tar.run_checked()?;
        Ok(fs::read(tree.join("core.db"))?)
    };
    // pacman has no option for the CA.
    let script = r#"printf '[core]\nSigLevel = Never\nServer = %s\n' "$0" >pacman.conf &&
        mount --bind "$SSL_CERT_FILE" /etc/ssl/certs/ca-certificates.crt &&
        exec pacman -Sy --config pacman.conf --dbpath . --logfile log"#;
    check_clients(
        write_tree,
        "sync/core.db",
        &[script],
        create_namespace_command,
    )
}

#[test]
fn zypper_detects_a_truncated_package() -> Result<()> {
    let write_tree = |tree: &Path| {
        Ok(fs::read(
            &write_dnf_repository(tree, &[("demo", SIZE)], 1)?[0],
        )?)
    };
    // zypper reports the failure, and then retries without end.
    let script = r#"mkdir ca && cp "$SSL_CERT_FILE" ca/ca.pem && openssl rehash ca &&
        zypper --root "$PWD/root" addrepo --no-gpgcheck "$0?ssl_capath=$PWD/ca" test &&
        sed '/Retrying in/q1' <(zypper --root "$PWD/root" --non-interactive download demo) &&
        cp $(find . -name '*.rpm') demo.rpm"#;
    check_clients(write_tree, "demo.rpm", &[script], create_namespace_command)
}

/// Runs `script` as root of private namespaces, with the site's URL as `$0`.
fn create_namespace_command(script: &&str, cluster: &Cluster, directory: &Path) -> Command {
    let mut command = create_client_command("unshare", &cluster.ca_certificate, directory);
    command.args([
        "--map-root-user",
        "--mount",
        "--pid",
        "--fork",
        "bash",
        "-c",
        script,
    ]);
    command.arg(cluster.get_url(0, "/"));
    command
}

#[test]
fn pip_and_uv_do_not_install_an_older_version_from_a_truncated_index() -> Result<()> {
    check_clients(
        |tree| write_python_index(tree, &["1.0", "2.0"]).map(|()| b"VERSION = '2.0'\n".into()),
        "demo.py",
        &[PythonInstaller::Pip, PythonInstaller::Uv],
        |installer, cluster, directory| {
            let page_url = cluster.get_url(0, "/simple/demo/index.html");
            let arguments = ["--no-index", "--find-links", &page_url];
            installer.create_install_command(&arguments, &cluster.ca_certificate, directory)
        },
    )
}

#[test]
fn micromamba_does_not_install_an_older_version_from_a_truncated_index() -> Result<()> {
    check_clients(
        |tree| write_conda_channel(tree, &["1.0", "2.0"]).map(|()| b"2.0".into()),
        "environment/demo.txt",
        &["/"],
        |path, cluster, directory| {
            create_micromamba_command(
                &cluster.get_url(0, path),
                &cluster.ca_certificate,
                directory,
            )
        },
    )
}
