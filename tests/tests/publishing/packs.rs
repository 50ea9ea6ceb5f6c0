//! Repair, takedown and collection of blobs that origins store in packs.

use std::{fs, os::unix::fs::FileExt, path::PathBuf};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, ClusterOptions, Node, wait_until};

use crate::{Source, fetch_text, find_blob_file, run_admin};

const FILE_COUNT: usize = 100;

fn format_content(index: usize) -> String {
    format!("<content {index}>")
}

/// Returns the pack that has the content of file `index`, and the content's offset.
fn find_pack(origin: &Node, index: usize) -> Option<(PathBuf, u64)> {
    let content = format_content(index);
    let entries = fs::read_dir(origin.data_directory.join("blobs/packs")).ok()?;
    entries.flatten().find_map(|entry| {
        let pack = fs::read(entry.path()).ok()?;
        let offset = (pack.windows(content.len())).position(|bytes| bytes == content.as_bytes())?;
        Some((entry.path(), offset as u64))
    })
}

#[test]
fn packed_blobs_are_repaired_taken_down_and_collected() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(3, 1)
            .with_origin_setting("publishing.retained_generations=1")
            .with_origin_setting("publishing.minimum_retention=0s")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )?;
    let wait_until_stored = |index, is_expected| {
        wait_until(&format!("file {index} is stored: {is_expected}"), || {
            cluster.origins.iter().all(|origin| {
                let file = find_blob_file(origin, &format_content(index));
                (file.is_some() || find_pack(origin, index).is_some()) == is_expected
            })
        })
    };
    let source = Source::create(&cluster, &[])?;
    (0..FILE_COUNT)
        .try_for_each(|index| source.write_file(format!("pool/{index}"), format_content(index)))?;
    source.publish("")?;
    wait_until_stored(0, true)?;

    let (pack, offset) = find_pack(&cluster.origins[0], 0).context("no pack")?;
    (fs::File::options().write(true).open(pack)?).write_all_at(b"corrupt", offset)?;
    fs::remove_file(find_pack(&cluster.origins[1], 0).context("no pack")?.0)?;
    wait_until_stored(0, true)?;

    run_admin(&cluster, "takedown /pool/1")?;
    wait_until_stored(1, false)?;
    cluster.origins.iter().try_for_each(Node::restart)?;
    cluster.origins[2].kill()?;
    cluster.wait_until_serving(0)?;
    for index in (0..FILE_COUNT).filter(|index| *index != 1) {
        assert_eq!(
            fetch_text(&cluster, &format!("/pool/{index}"))?,
            format_content(index)
        );
    }

    cluster.origins[2].restart()?;
    run_admin(&cluster, "remove /pool")?;
    wait_until("every pack is deleted", || {
        cluster.origins.iter().all(|origin| {
            fs::read_dir(origin.data_directory.join("blobs/packs"))
                .is_ok_and(|entries| entries.count() == 0)
        })
    })
}
