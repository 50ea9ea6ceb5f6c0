//! Source directories as rsync and other tools leave them.

use std::{
    ffi::OsStr,
    fs::{self, File},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, PermissionsExt, symlink},
    },
    process::Command,
    time::Duration,
};

use anyhow::Result;
use splitkey_harness::{Cluster, RunCommand, write_file};

use crate::{Source, expect_failure, fetch_text, list_paths, run_admin};

#[test]
fn exported_tree_equals_the_source() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(
        &cluster,
        &[
            ("empty", ""),
            (".hidden", "1"),
            ("-a b+c%20?#<x>\\\n", "2"),
            ("é/漢字", "3"),
        ],
    )?;
    source.write_file(OsStr::from_bytes(b"latin-\xe9"), "4")?;
    write_file(&source.root, "image", 1, 9_000_001)?;
    fs::hard_link(source.root.join("image"), source.root.join("é/image"))?;
    fs::create_dir_all(source.root.join("wide/empty"))?;
    symlink("é/../image", source.root.join("link"))?;
    symlink("absent", source.root.join("dangling"))?;
    // More than one log entry and more than one page of a listing.
    for index in 0..9000 {
        fs::hard_link(
            source.root.join(".hidden"),
            source.root.join(format!("wide/{index}")),
        )?;
    }
    assert!(source.publish("--delete")?.contains("uploaded 6 blobs"));
    assert!(
        source
            .publish("--delete")?
            .contains(": 0 paths written, 0 removed")
    );
    assert!(
        source
            .publish("--prefix copy")?
            .contains("uploaded 0 blobs")
    );
    assert_eq!(
        fetch_text(&cluster, "/-a%20b+c%2520%3F%23%3Cx%3E%5C%0A")?,
        "2"
    );
    assert_eq!(fetch_text(&cluster, "/latin-%E9")?, "4");

    let output_directory = cluster.create_directory()?;
    let mut export = cluster.create_admin_command("export --prefix copy");
    export.arg(&output_directory).run_checked()?;
    Command::new("diff")
        .args(["--recursive", "--no-dereference"])
        .args([&source.root, &output_directory])
        .run_checked()?;
    expect_failure(&cluster, export, 1, "is not empty")
}

#[test]
fn rsync_staging_special_files_and_escaping_symlinks_are_not_published() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let outside = Source::create(&cluster, &[("secret", "secret")])?;
    let source = Source::create(
        &cluster,
        &[
            ("d/Packages", "1"),
            ("d/.~tmp~/Packages", "2"),
            (".~tmp~/a", "2"),
        ],
    )?;
    Command::new("mkfifo")
        .arg(source.root.join("fifo"))
        .run_checked()?;
    symlink(outside.root.join("secret"), source.root.join("absolute"))?;
    symlink("../..", source.root.join("d/relative"))?;
    symlink(".", source.root.join("self"))?;
    symlink("self/..", source.root.join("indirect"))?;
    symlink(source.root.join("d/Packages"), source.root.join("d/inside"))?;
    let output = source.create_command("").run_unchecked()?;
    assert_eq!(
        output.stderr.matches("warning: skipped").count(),
        4,
        "{output:?}"
    );
    assert_eq!(
        list_paths(&cluster)?,
        ["/d", "/d/Packages", "/d/inside", "/self"]
    );
    assert_eq!(fetch_text(&cluster, "/self/d/inside")?, "1");
    Ok(())
}

#[test]
fn absolute_symlink_through_an_alias_of_the_root_is_published() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("d/Packages", "1")])?;
    let alias = cluster.create_directory()?.join("alias");
    symlink(&source.root, &alias)?;
    symlink(alias.join("d/Packages"), source.root.join("d/link"))?;
    source.publish("")?;
    assert_eq!(fetch_text(&cluster, "/d/link")?, "1");
    Ok(())
}

#[test]
fn change_that_keeps_size_and_modification_time_is_published() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("changed", "1"), ("unchanged", "0")])?;
    // Only the hashes of files older than a timestamp tick are cached.
    std::thread::sleep(Duration::from_secs(3));
    source.publish("")?;
    let cache_file = fs::read_dir(cluster.group.directory.join("hash-cache/splitkey"))?
        .next()
        .unwrap()?
        .path();
    let file = File::options()
        .write(true)
        .open(source.root.join("changed"))?;
    let modified = file.metadata()?.modified()?;
    for content in ["2", "3"] {
        file.write_all_at(content.as_bytes(), 0)?;
        file.set_modified(modified)?;
        assert!(source.publish("")?.contains(": 1 paths written"));
        assert_eq!(fetch_text(&cluster, "/changed")?, content);
    }

    let mut cache = fs::read(&cache_file)?;
    *cache.last_mut().unwrap() ^= 1;
    fs::write(&cache_file, cache)?;
    assert!(source.publish("")?.contains(": 0 paths written"));
    Ok(())
}

#[test]
fn file_that_changes_while_it_is_read_fails_the_publish() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("complete", "1")])?;
    let file = File::create(source.root.join("growing"))?;
    // Sparse, and large enough that the writer below runs while it is read.
    file.set_len(2 << 30)?;
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| {
            expect_failure(
                &cluster,
                source.create_command(""),
                1,
                "growing\" changed while it was read",
            )
        });
        while !publisher.is_finished() {
            file.write_all_at(b"x", file.metadata()?.len())?;
            std::thread::sleep(Duration::from_millis(1));
        }
        publisher.join().unwrap()
    })
}

#[test]
fn empty_or_unreadable_source_deletes_nothing() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("a", "1")])?;
    let source = Source::create(&cluster, &[("lost+found/.~tmp~/a", "2")])?;
    for options in ["--delete", "--delete-after 1s"] {
        expect_failure(&cluster, source.create_command(options), 1, "is empty")?;
    }
    fs::remove_dir_all(&source.root)?;
    expect_failure(
        &cluster,
        source.create_command("--delete"),
        1,
        "cannot read directory",
    )?;
    fs::write(&source.root, "not a directory")?;
    expect_failure(
        &cluster,
        source.create_command("--delete"),
        1,
        "cannot read directory",
    )
}

#[test]
fn only_what_other_users_may_read_is_published() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let paths = [
        "index",
        "public",
        "secret",
        "embargoed/release",
        "unlisted/a",
    ];
    let source = Source::create(&cluster, &paths.map(|path| (path, "1")))?;
    symlink("embargoed", source.root.join("latest"))?;
    let set_mode = |path: &str, mode| {
        fs::set_permissions(source.root.join(path), fs::Permissions::from_mode(mode))
    };
    for (path, mode) in [
        ("", 0o700),
        ("secret", 0o600),
        ("embargoed", 0o750),
        ("unlisted", 0o711),
    ] {
        set_mode(path, mode)?;
    }
    let output = source.create_command("--prefix p").run_unchecked()?;
    for path in ["secret", "embargoed", "unlisted"] {
        assert!(
            output.stderr.contains(&format!("skipped /p/{path}:")),
            "{output:?}"
        );
    }
    assert_eq!(
        list_paths(&cluster)?,
        ["/p", "/p/index", "/p/latest", "/p/public"]
    );
    assert_eq!(fetch_text(&cluster, "/p/latest/release")?, "404");

    source.publish("--prefix p --include-private")?;
    assert_eq!(fetch_text(&cluster, "/p/latest/release")?, "1");
    source.publish("--prefix p --delete-after 3days")?;
    assert_eq!(
        list_paths(&cluster)?,
        ["/p", "/p/index", "/p/latest", "/p/public"]
    );

    set_mode("embargoed", 0o755)?;
    source.publish("--prefix p")?;
    assert_eq!(fetch_text(&cluster, "/p/latest/release")?, "1");

    let private = Source::create(&cluster, &[("a", "1")])?;
    fs::set_permissions(private.root.join("a"), fs::Permissions::from_mode(0o600))?;
    expect_failure(&cluster, private.create_command(""), 1, "--include-private")
}

#[test]
fn implausibly_large_deletion_needs_permission() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("README", "1")])?;
    for (archive, file_count) in [("debian", 300), ("fedora", 100)] {
        for index in 0..file_count {
            source.write_file(format!("{archive}/pool/{index}"), "1")?;
        }
    }
    source.publish("")?;
    let readme = Source::create(&cluster, &[("README", "1")])?;
    for options in ["--delete", "--delete-after 1s", "--delete --max-delete 399"] {
        expect_failure(
            &cluster,
            readme.create_command(options),
            1,
            "pass --max-delete 400",
        )?;
    }

    fs::rename(source.root.join("debian"), source.root.join("renamed"))?;
    source.publish("--delete")?;
    fs::remove_dir_all(source.root.join("fedora/pool"))?;
    let message = "/fedora is now an empty directory";
    expect_failure(&cluster, source.create_command("--delete"), 1, message)?;

    readme.publish("--delete --max-delete 400")?;
    assert_eq!(list_paths(&cluster)?, ["/README"]);
    Ok(())
}

#[test]
fn emptied_mount_point_is_refused_however_few_files_it_held() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[])?;
    for (directory, file_count) in [("pool", 200), ("images/12", 90), ("few", 3)] {
        for index in 0..file_count {
            source.write_file(format!("{directory}/{index}"), "1")?;
        }
    }
    source.publish("")?;
    let expect_refusal =
        |options, message| expect_failure(&cluster, source.create_command(options), 1, message);
    let [images, few] = ["images", "few"].map(|name| source.root.join(name));
    fs::remove_dir_all(&few)?;
    fs::create_dir(&few)?;
    expect_refusal("--delete", "/few is now an empty directory")?;
    source.publish("--delete --max-delete 3")?;

    fs::remove_dir_all(images.join("12"))?;
    expect_refusal("--delete-after 1d", "/images is now an empty directory")?;
    fs::set_permissions(&images, fs::Permissions::from_mode(0o700))?;
    for options in ["", "--delete"] {
        expect_refusal(options, "/images is now an empty directory")?;
    }
    fs::set_permissions(&images, fs::Permissions::from_mode(0o755))?;
    fs::create_dir(images.join("lost+found"))?;
    expect_refusal("--delete", "/images is now an empty directory")?;
    source.write_file("images/NOT_MOUNTED", "1")?;
    expect_refusal("--delete", "only one file in /images")
}

/// Writes 90 files of 1 MiB. `version` selects their content.
fn write_images(source: &Source, directory: &str, version: &str) -> Result<()> {
    let content = version.repeat(1 << 20);
    (0..90).try_for_each(|index| source.write_file(format!("{directory}/{index}.iso"), &content))
}

#[test]
fn mount_that_disappears_or_keeps_few_files_is_refused() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[])?;
    (0..200).try_for_each(|index| source.write_file(format!("pool/{index}"), "1"))?;
    write_images(&source, "images", "1")?;
    source.publish("")?;
    let expect_refusal =
        |options, message| expect_failure(&cluster, source.create_command(options), 1, message);
    for (indices, message) in [(5..90, "only 5 files"), (2..5, "only 2 files")] {
        for index in indices {
            fs::remove_file(source.root.join(format!("images/{index}.iso")))?;
        }
        expect_refusal("--delete", message)?;
    }
    fs::remove_dir_all(source.root.join("images"))?;
    expect_refusal("--delete", "the directory /images is missing")?;
    // Additions elsewhere do not offset the loss.
    write_images(&source, "pool/new", "2")?;
    expect_refusal("--delete-after 1d", "the directory /images is missing")?;
    source.publish("--delete --max-delete 90")?;
    assert_eq!(fetch_text(&cluster, "/images/0.iso")?, "404");
    Ok(())
}

#[test]
fn daily_deletions_of_a_mirror_need_no_permission() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[])?;
    for index in 0..300 {
        source.write_file(format!("pool/package-{}/{index}", index / 30), "1")?;
    }
    write_images(&source, "daily/2027-01-01", "1")?;
    write_images(&source, "daily/2027-01-02", "2")?;
    source.publish("")?;
    let publish_without = |path: &str| {
        source.publish("--delete")?;
        assert_eq!(fetch_text(&cluster, path)?, "404");
        anyhow::Ok(())
    };

    // A whole package, old versions of another, and the oldest snapshot.
    fs::remove_dir_all(source.root.join("pool/package-1"))?;
    for index in 0..26 {
        fs::remove_file(source.root.join(format!("pool/package-0/{index}")))?;
    }
    fs::remove_dir_all(source.root.join("daily/2027-01-01"))?;
    publish_without("/daily/2027-01-01/0.iso")?;

    fs::remove_dir_all(source.root.join("daily/2027-01-02"))?;
    write_images(&source, "daily/beta", "3")?;
    publish_without("/daily/2027-01-02/0.iso")?;

    fs::rename(source.root.join("daily"), source.root.join("pool/moved"))?;
    publish_without("/daily/beta/0.iso")
}

#[test]
fn path_that_becomes_private_is_withdrawn_without_delete() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("index", "1"), ("key", "2"), ("omitted", "3")])?;
    for index in 0..20 {
        source.write_file(format!("embargoed/{index}"), "4")?;
    }
    source.publish("")?;
    fs::remove_file(source.root.join("omitted"))?;
    for (name, expected) in [
        ("embargoed", "/index /key /omitted"),
        ("key", "/index /omitted"),
        ("index", "/omitted"),
    ] {
        fs::set_permissions(source.root.join(name), fs::Permissions::from_mode(0o700))?;
        source.publish("")?;
        assert_eq!(list_paths(&cluster)?.join(" "), expected);
        assert_eq!(fetch_text(&cluster, &format!("/{name}"))?, "404");
    }
    Ok(())
}

#[test]
fn well_known_secrets_are_published_only_on_request() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let secrets = [".htpasswd", ".git/config", "d/.env.local", "d/id_rsa"];
    let others = [
        ".well-known/security.txt",
        "d/.treeinfo",
        "d/id_rsa.pub",
        "d/a.git/HEAD",
    ];
    let source = Source::create(&cluster, &[])?;
    (secrets.iter().chain(&others)).try_for_each(|path| source.write_file(path, "1"))?;
    let fetch_all =
        |paths: [&str; 4]| paths.map(|path| fetch_text(&cluster, &format!("/{path}")).unwrap());
    source.publish("")?;
    assert_eq!(fetch_all(secrets), ["404"; 4]);
    source.publish("--include-secret /.git")?;
    assert_eq!(fetch_all(secrets), ["404", "1", "404", "404"]);
    for options in ["", "--delete-after 1d", "--exclude .* --delete"] {
        source.publish("--include-secret *")?;
        assert_eq!(fetch_all(secrets), ["1"; 4]);
        let warnings = source.create_command(options).run_unchecked()?.stderr;
        assert!(
            warnings.contains("/.htpasswd has been public"),
            "{warnings}"
        );
        assert_eq!(
            warnings.contains("/.well-known is skipped or excluded, but stays public"),
            options.contains("--exclude")
        );
        assert_eq!(
            (fetch_all(secrets), fetch_all(others)),
            (["404"; 4].map(String::from), ["1"; 4].map(String::from))
        );
    }
    // Generation 3 has every secret.
    run_admin(&cluster, "rollback 3 --include-secret id_rsa")?;
    assert_eq!(fetch_all(secrets), ["404", "404", "404", "1"]);
    Ok(())
}
