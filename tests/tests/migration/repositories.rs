//! Further kinds of repository, with their real clients and the settings of the migration guide.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use serde_json::json;
use splitkey_harness::{
    Cluster, RunCommand, identify_version,
    programs::{PythonInstaller, create_client_command, render_page, write_python_index},
    write_file,
};

use crate::apply_settings;

const GUIDE: &str = include_str!("../../../docs/migration.md");

struct Repository {
    cluster: Cluster,
    tree: PathBuf,
    /// The client's home and working directory.
    directory: PathBuf,
}

impl Repository {
    fn start() -> Result<Self> {
        let cluster = Cluster::start(1, 1)?;
        Ok(Self {
            tree: cluster.create_directory()?,
            directory: cluster.create_directory()?,
            cluster,
        })
    }

    fn start_with_guide_settings() -> Result<Self> {
        let repository = Self::start()?;
        let (_, text) = GUIDE.split_once("```toml").unwrap();
        apply_settings(&repository.cluster, text.split_once("```").unwrap().0)?;
        Ok(repository)
    }

    fn write_file(&self, path: &str, content: impl AsRef<[u8]>) -> Result<()> {
        let path = self.tree.join(path);
        fs::create_dir_all(path.parent().unwrap())?;
        Ok(fs::write(path, content)?)
    }

    fn publish_tree(&self) -> Result<()> {
        self.cluster.publish_directory(&self.tree)
    }

    /// `script` gets the site's URL as `SITE` and its source directory as `TREE`.
    fn run_script(&self, script: &str) -> Result<String> {
        create_client_command("bash", &self.cluster.ca_certificate, &self.directory)
            .env("SITE", self.cluster.get_url(0, ""))
            .env("TREE", &self.tree)
            .args(["-ec", script])
            .run_checked()
    }

    fn render_page(&self, url: &str) -> Result<String> {
        render_page(
            url,
            &self.cluster.ca_certificate,
            &self.cluster.create_directory()?,
        )
    }

    fn count_responses(&self, status: u16) -> Result<f64> {
        let series = format!("splitkey_origin_responses_total{{status=\"{status}\"}}");
        Ok(self.cluster.read_metrics()?.sum(&series))
    }
}

fn compute_sha256(content: &[u8]) -> String {
    hex::encode(openssl::sha::sha256(content))
}

#[test]
fn bundler_updates_its_compact_index() -> Result<()> {
    // scripts/install-dependencies installs this Ruby.
    const SETUP: &str = "PATH=/opt/splitkey-ruby/bin:$PATH";
    let repository = Repository::start()?;
    repository.write_file("versions", "created_at: 2024-01-01T00:00:00Z\n---\n")?;
    repository.write_file("info/demo", "---\n")?;
    for version in ["1.0", "2.0"] {
        repository.run_script(&format!(
            r#"{SETUP}; mkdir -p "$TREE/gems"; package=$TREE/gems/demo-{version}.gem
            echo "Gem::Specification.new('demo', '{version}') {{ |s| s.summary = s.author = 'test' }}" >demo.gemspec
            gem build demo.gemspec --output "$package"
            echo "{version} |checksum:$(sha256sum <"$package" | cut -c-64)" >>"$TREE/info/demo"
            echo "demo {version} $(md5sum <"$TREE/info/demo" | cut -c-32)" >>"$TREE/versions""#
        ))?;
        repository.publish_tree()?;
        let output = repository.run_script(&format!(
            r#"{SETUP}; echo "source '$SITE'; gem 'demo'" >Gemfile
            BUNDLE_PATH=gems BUNDLE_SSL_CA_CERT=$SSL_CERT_FILE bundle update --all"#
        ))?;
        assert!(
            output.contains(&format!("Installing demo {version}")),
            "{output}"
        );
    }
    assert!(repository.count_responses(206)? > 0.0);
    Ok(())
}

/// Each file takes a request, and only the first of a connection has a `User-Agent`.
#[test]
fn libtorrent_completes_replaced_files_from_a_web_seed() -> Result<()> {
    const PATHS: [&str; 3] = ["images/a.iso", "images/b.iso", "images/c.iso"];
    const SIZE: u64 = 1_500_000;
    let repository = Repository::start()?;
    for version in 1..=2 {
        (PATHS.iter()).try_for_each(|path| write_file(&repository.tree, path, version, SIZE))?;
        repository.publish_tree()?;
    }
    for path in PATHS {
        write_file(&repository.directory, path, 2, SIZE / 3)?;
    }
    repository.run_script(
        "/usr/bin/python3 - <<'END'
import libtorrent as lt, os, time
files = lt.file_storage()
lt.add_files(files, os.environ['TREE'] + '/images')
torrent = lt.create_torrent(files, 1 << 16)
lt.set_piece_hashes(torrent, os.environ['TREE'])
torrent.add_url_seed(os.environ['SITE'] + '/')
disabled = dict.fromkeys(['enable_dht', 'enable_lsd', 'enable_upnp', 'enable_natpmp'], False)
session = lt.session(disabled | {'listen_interfaces': '127.0.0.1:0'})
handle = session.add_torrent({'ti': lt.torrent_info(torrent.generate()), 'save_path': '.'})
while not handle.status().is_seeding:
    for alert in session.pop_alerts():
        assert not isinstance(alert, lt.url_seed_alert), alert.message()
    time.sleep(0.05)
END",
    )?;
    for path in PATHS {
        let content = fs::read(repository.directory.join(path))?;
        assert_eq!(
            (identify_version(path, 0, &content)?, content.len() as u64),
            (2, SIZE)
        );
    }
    assert!(repository.count_responses(206)? >= 3.0);
    assert_eq!(repository.count_responses(412)?, 0.0);
    Ok(())
}

#[test]
fn skopeo_copies_tags_of_a_static_registry() -> Result<()> {
    let repository = Repository::start_with_guide_settings()?;
    let add_blob = |media_type: &str, content: &[u8]| -> Result<_> {
        let digest = format!("sha256:{}", compute_sha256(content));
        repository.write_file(&format!("v2/demo/blobs/{digest}"), content)?;
        let media_type = format!("application/vnd.oci.image.{media_type}");
        Ok(json!({"mediaType": media_type, "digest": digest, "size": content.len()}))
    };
    let empty_archive = [0; 1024];
    let layer = add_blob("layer.v1.tar", &empty_archive)?;
    let config = json!({"architecture": "amd64", "os": "linux",
        "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]}});
    let config = add_blob("config.v1+json", config.to_string().as_bytes())?;
    let manifest = json!({"schemaVersion": 2, "config": config, "layers": [layer]}).to_string();
    for tag in ["latest", "1.0"] {
        repository.write_file(&format!("v2/demo/manifests/{tag}"), &manifest)?;
        repository.publish_tree()?;
        repository.run_script(&format!(
            "skopeo --insecure-policy copy docker://${{SITE#https://}}/demo:{tag} dir:{tag}"
        ))?;
        let copy = repository.directory.join(tag);
        assert_eq!(fs::read_to_string(copy.join("manifest.json"))?, manifest);
        assert_eq!(
            fs::read(copy.join(compute_sha256(&empty_archive)))?,
            empty_archive
        );
    }
    let mut entry = add_blob("manifest.v1+json", manifest.as_bytes())?;
    entry["platform"] = json!({"architecture": "amd64", "os": "linux"});
    let digest = entry["digest"].as_str().unwrap();
    repository.write_file(&format!("v2/demo/manifests/{digest}"), &manifest)?;
    let index = json!({"schemaVersion": 2, "manifests": [entry]}).to_string();
    repository.write_file("v2/demo/manifests/latest", &index)?;
    repository.publish_tree()?;
    repository.run_script(
        "skopeo --insecure-policy copy --all docker://${SITE#https://}/demo:latest dir:all",
    )?;
    let copy = fs::read_to_string(repository.directory.join("all/manifest.json"))?;
    assert_eq!(copy, index);
    Ok(())
}

#[test]
fn npm_installs_from_index_files() -> Result<()> {
    let repository = Repository::start_with_guide_settings()?;
    for name in ["demo", "@scope/demo"] {
        let mut package = json!({"name": name, "version": "1.0.0"});
        let expected = package.to_string();
        repository.write_file(&format!("npm/{name}/package/package.json"), &expected)?;
        repository.run_script(&format!(
            "cd \"$TREE/npm/{name}\"; tar -czf demo.tgz package"
        ))?;
        package["dist"] =
            json!({"tarball": repository.cluster.get_url(0, &format!("/npm/{name}/demo.tgz"))});
        let index =
            json!({"name": name, "dist-tags": {"latest": "1.0.0"}, "versions": {"1.0.0": package}});
        repository.write_file(&format!("npm/{name}/index.json"), index.to_string())?;
        repository.publish_tree()?;
        repository.run_script(&format!(
            "npm install --prefix . --no-audit --no-update-notifier --registry $SITE/npm/ {name}"
        ))?;
        let installed_path = Path::new("node_modules").join(name).join("package.json");
        assert_eq!(
            fs::read_to_string(repository.directory.join(installed_path))?,
            expected
        );
    }
    Ok(())
}

#[test]
fn uv_excludes_newer_versions_with_the_json_index() -> Result<()> {
    let repository = Repository::start_with_guide_settings()?;
    let cluster = &repository.cluster;
    write_python_index(&repository.tree.join("pypi"), &["1.0", "2.0"])?;
    let files = [("1.0", 2020), ("2.0", 2024)].map(|(version, year)| {
        let name = format!("demo-{version}-py3-none-any.whl");
        json!({"filename": name, "url": format!("../../packages/{name}"), "hashes": {},
            "upload-time": format!("{year}-01-01T00:00:00Z")})
    });
    let index = json!({"meta": {"api-version": "1.1"}, "name": "demo", "files": files});
    repository.write_file("pypi/simple/demo/index.v1_json", index.to_string())?;
    repository.publish_tree()?;
    let index_url = cluster.get_url(0, "/pypi/simple");
    for (installer, option, expected_version) in [
        (PythonInstaller::Uv, "--exclude-newer=2022-01-01", "1.0"),
        (PythonInstaller::Pip, "--no-deps", "2.0"),
    ] {
        let directory = cluster.create_directory()?;
        let arguments = ["--index-url", &index_url, option];
        installer
            .create_install_command(&arguments, &cluster.ca_certificate, &directory)
            .run_checked()?;
        assert!(fs::read_to_string(directory.join("demo.py"))?.contains(expected_version));
    }
    let page = cluster.get(0, "/pypi/simple/demo/")?;
    assert_eq!(
        ["content-type", "vary"].map(|name| page.get_header(name)),
        [Some("text/html"), Some("Accept")]
    );
    Ok(())
}

#[test]
fn chromium_reads_a_suffix_range_across_origins() -> Result<()> {
    let repository = Repository::start_with_guide_settings()?;
    repository.write_file("data/table", "a".repeat(900) + &"b".repeat(100))?;
    repository.publish_tree()?;
    let page = format!(
        "<body><script>fetch('{}', {{headers: {{Range: 'bytes=-100'}}}})
            .then(async response => response.headers.get('Content-Range') + await response.text(), String)
            .then(text => document.body.textContent = text)</script>",
        repository.cluster.get_url(0, "/data/table")
    );
    let page_path = repository.directory.join("page.html");
    fs::write(&page_path, page)?;
    let document = repository.render_page(&format!("file://{}", page_path.display()))?;
    let expected = format!("<body>bytes 900-999/1000{}</body>", "b".repeat(100));
    assert!(document.contains(&expected), "{document}");
    Ok(())
}

#[test]
fn chromium_displays_plain_and_compressed_utf8_text() -> Result<()> {
    let repository = Repository::start_with_guide_settings()?;
    // Chromium guesses the encoding from the start of a file.
    let text = "ASCII\n".repeat(50_000) + "café ✓";
    repository.write_file("README.txt", &text)?;
    repository.write_file("logs/build.log", &text)?;
    repository.run_script("gzip \"$TREE/logs/build.log\"")?;
    repository.publish_tree()?;
    for path in ["/README.txt", "/logs/build.log.gz"] {
        let document = repository.render_page(&repository.cluster.get_url(0, path))?;
        assert!(document.contains(&text), "{path}");
    }
    Ok(())
}

#[test]
fn chromium_displays_one_unambiguous_row_for_each_name() -> Result<()> {
    let repository = Repository::start()?;
    (repository.cluster).publish_files(&[("/notes\u{202e}txt.exe", ""), ("/two\nlines", "")])?;
    let document = repository.render_page(&repository.cluster.get_url(0, "/"))?;
    for expected in [
        "name=\"viewport\"",
        r">notes\u{202e}txt.exe</a>",
        r">two\nlines</a>",
    ] {
        assert!(document.contains(expected), "{document}");
    }
    assert!(!document.contains("../"), "{document}");
    Ok(())
}
