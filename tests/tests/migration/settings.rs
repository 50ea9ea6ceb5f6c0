//! Replicated settings.

use anyhow::Result;
use splitkey_harness::{
    Cluster, Mode, RunCommand, identify_version, programs::create_client_command, wait_until,
};

use crate::replace_settings;

#[test]
fn settings_apply_on_every_origin_and_to_every_status() -> Result<()> {
    const TEXT: &str =
        "roots.localhost = '/a'\n[[location]]\nprefix = '/'\nheaders.X-Site = 'one'\n";
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_files(&[("/a/file", "a"), ("/file", "root")])?;
    let generation = cluster.get_generation()?;
    assert!(replace_settings(&cluster, TEXT)?.status.success());
    for (text, expected_cause) in [
        ("[[location]]\nprefix = 'a'", "key `prefix`"),
        ("", "the file is empty"),
    ] {
        let failure = replace_settings(&cluster, text)?;
        assert!(
            !failure.status.success() && failure.stderr.contains(expected_cause),
            "{failure:?}"
        );
    }
    cluster.publish_files(&[("/other", "")])?;
    cluster
        .create_admin_command(&format!("rollback {generation}"))
        .run_checked()?;
    assert_eq!(
        cluster.create_admin_command("settings").run_checked()?,
        TEXT
    );

    let responses = r#"splitkey_origin_responses_total{status="200"}"#;
    wait_until("every origin has answered", || {
        let response = cluster.get(0, "/file").unwrap();
        assert_eq!(
            (&*response.get_text(), response.get_header("x-site")),
            ("a", Some("one"))
        );
        (cluster.origins.iter()).all(|origin| origin.read_metrics().unwrap().sum(responses) > 0.0)
    })?;
    assert_eq!(cluster.get(0, "/absent")?.get_header("x-site"), Some("one"));
    let mut client = cluster.connect(0, Mode::Sha256)?;
    assert_eq!(client.get("/file", &[])?.status, 200);
    let rejection = client.get("/file", &[("Host", "repeated")])?;
    assert_eq!(
        (rejection.status, rejection.get_header("x-site")),
        (400, Some("one"))
    );
    Ok(())
}

#[test]
fn rclone_splits_a_replaced_file_where_the_guard_is_lifted() -> Result<()> {
    const PATH: &str = "/daily/live.iso";
    let cluster = Cluster::start(1, 1)?;
    (1..=2).try_for_each(|version| cluster.publish_seeded_file(PATH, version, 4 << 20))?;
    for (duration, expected_success) in [("1h", false), ("0s", true)] {
        let text = format!("[[location]]\nprefix = '/daily'\nresume_guard = '{duration}'");
        assert!(replace_settings(&cluster, &text)?.status.success());
        let directory = cluster.create_directory()?;
        let output = create_client_command("rclone", &cluster.ca_certificate, &directory)
            .args([
                "copy",
                "--multi-thread-cutoff=1M",
                "--retries=1",
                "--http-url",
            ])
            .args([&cluster.get_url(0, "/daily/"), ":http:", "."])
            .run_unchecked()?;
        assert_eq!(output.status.success(), expected_success, "{output:?}");
        if expected_success {
            assert_eq!(
                identify_version(PATH, 0, &std::fs::read(directory.join("live.iso"))?)?,
                2
            );
        }
    }
    Ok(())
}
