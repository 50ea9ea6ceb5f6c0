use std::fs;

use anyhow::Result;
use serde_json::Value;
use splitkey_edge::config::EdgeConfig;
use splitkey_harness::Cluster;
use splitkey_origin::config::OriginConfig;

use crate::{assert_failure, create_command, create_site};

/// Returns the configuration in `text` with every default filled in.
fn expand_config(role: &str, text: &str) -> Result<Value> {
    Ok(match role {
        "origin" => serde_json::to_value(toml::from_str::<OriginConfig>(text)?)?,
        _ => serde_json::to_value(toml::from_str::<EdgeConfig>(text)?)?,
    })
}

#[test]
fn errors_name_the_file_the_key_and_the_cause() -> Result<()> {
    let site = create_site()?;
    #[rustfmt::skip]
    let cases = [
        ("edge", "#disk_size", "disk_sise", "`cache.disk_sise`", "unknown field"),
        ("edge", "#disk_size = \"100 GiB\"", "disk_size = \"large\"", "`cache.disk_size`", "large"),
        ("edge", "\"15s\"", "15", "`drain_delay`", "expected a duration"),
        ("edge", "0.0.0.0:443", "443", "`https_address`", "invalid socket address"),
        ("edge", "region = \"default\"", "", "`region`", "missing field"),
        ("edge", "\"default\"", "\"North Pole\"", "`region`", "lowercase"),
        ("edge", "\"default\"", "default", "region = default", "line 5"),
        ("edge", "127.0.0.1:7400", "127.0.0.1", "`origins[0].address`", "expected HOST:PORT"),
        ("edge", "\"edge.key", "\"absent.key", "`credentials`", "No such file"),
        ("edge", "\"edge.key", "\"../publisher.key", "`credentials`", "does not match"),
        ("origin", "\"origin.", "\"../edge/edge.", "`credentials.certificate`", "has the role edge, expected origin"),
        ("origin", "#drain_timeout", "workers = 0\n#", "`workers`", "nonzero"),
    ];
    for (role, old_text, new_text, key, cause) in cases {
        let text = fs::read_to_string(site.path().join(format!("{role}/{role}.toml")))?;
        assert!(text.contains(old_text), "{old_text}");
        let file = format!("{role}/changed.toml");
        fs::write(site.path().join(&file), text.replace(old_text, new_text))?;
        assert_failure(
            &mut create_command(site.path(), &format!("{role} --config {file}"))?,
            &[&file, key, cause],
        )?;
    }
    Ok(())
}

#[test]
fn init_and_enroll_overwrite_nothing() -> Result<()> {
    let site = create_site()?;
    let read_keys = || {
        ["cluster-ca.key", "edge/edge.key"].map(|file| fs::read(site.path().join(file)).unwrap())
    };
    let keys = read_keys();
    for (arguments, expected_text) in [
        ("init . --origin a=127.0.0.1", "is not empty"),
        (
            "init new --origin a=127.0.0.1 --origin a=127.0.0.2",
            "listed twice",
        ),
        ("init new --origin ../a=127.0.0.1", "invalid name"),
        (
            "enroll --config admin.toml edge --address 127.0.0.1",
            "is not empty",
        ),
        ("enroll --config admin.toml second", "needs --address"),
    ] {
        assert_failure(
            &mut create_command(site.path(), arguments)?,
            &[expected_text],
        )?;
    }
    assert_eq!(read_keys(), keys);
    Ok(())
}

#[test]
fn templates_show_the_defaults_and_the_manual_lists_every_key() -> Result<()> {
    let site = create_site()?;
    let manual = include_str!("../../../docs/configuration.md");
    for role in ["origin", "edge"] {
        let text = fs::read_to_string(site.path().join(format!("{role}/{role}.toml")))?;
        let config = expand_config(role, &text)?;
        let uncommented_text = text.replace("\n# ", "\n## ").replace("\n#", "\n");
        assert_eq!(expand_config(role, &uncommented_text)?, config);
        assert!(
            config["metrics_address"]
                .as_str()
                .unwrap()
                .starts_with("127.0.0.1:")
        );

        let keys = config
            .as_object()
            .unwrap()
            .iter()
            .flat_map(|(key, value)| match value {
                Value::Object(table) => table
                    .keys()
                    .map(|inner_key| format!("`{key}.{inner_key}`"))
                    .collect(),
                _ => vec![format!("`{key}`")],
            });
        let missing_keys: Vec<_> = keys.filter(|key| !manual.contains(key)).collect();
        assert!(
            missing_keys.is_empty(),
            "docs/configuration.md lacks the {role} keys {missing_keys:?}"
        );
    }
    Ok(())
}

#[test]
fn files_with_a_byte_order_mark_and_crlf_are_accepted() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    for directory in ["", "site", "origin-0", "edge-0"] {
        for entry in fs::read_dir(cluster.state_directory.join(directory))? {
            let path = entry?.path();
            let extension = path.extension().unwrap_or_default();
            if ["toml", "pem", "key"]
                .iter()
                .any(|expected| extension == *expected)
                && path != cluster.ca_certificate
            {
                fs::write(
                    &path,
                    format!(
                        "\u{feff}\r\n{}",
                        fs::read_to_string(&path)?.replace('\n', " \r\n")
                    ),
                )?;
            }
        }
    }
    cluster.origins[0].restart()?;
    cluster.edges[0].restart()?;
    cluster.publish_files(&[("file", "content")])?;
    assert_eq!(cluster.get(0, "/file")?.get_text(), "content");
    Ok(())
}
