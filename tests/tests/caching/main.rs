//! Peer fill, prefetch and the edge's self-repair, on real processes.

mod push;
mod takedowns;

use std::{fs, io::Write, process::Command, time::Duration};

use anyhow::Result;
use splitkey_harness::{
    Cluster, ClusterOptions, Content, Node, RunCommand, identify_version, wait_until, write_file,
};

const IMAGE_PATH: &str = "/image.iso";
const SEGMENT_COUNT: usize = 12;
const IMAGE_SIZE: u64 = SEGMENT_COUNT as u64 * splitkey_store::SEGMENT_SIZE;

fn download_image(cluster: &Cluster, edge_index: usize) -> Result<()> {
    let body = cluster.get(edge_index, IMAGE_PATH)?.body;
    assert_eq!(
        (body.len() as u64, identify_version(IMAGE_PATH, 0, &body)?),
        (IMAGE_SIZE, 1)
    );
    Ok(())
}

fn count_origin_copies(cluster: &Cluster) -> Result<f64> {
    let get_fill_bytes = |origin: &Node| {
        Ok(origin
            .read_metrics()?
            .sum(r#"splitkey_origin_sent_bytes_total{kind="fill"}"#))
    };
    Ok(cluster
        .origins
        .iter()
        .map(get_fill_bytes)
        .sum::<Result<f64>>()?
        / IMAGE_SIZE as f64)
}

/// Applies `damage` to the pack that holds segment `index` of the image, from that segment on.
fn damage_segment(edge: &Node, index: u64, damage: impl Fn(&mut [u8])) -> Result<()> {
    let prefix =
        Content::new(IMAGE_PATH, 1).generate_bytes(index * splitkey_store::SEGMENT_SIZE, 4096);
    for entry in fs::read_dir(edge.data_directory.join("cache/packs"))? {
        let path = entry?.path();
        let mut pack = fs::read(&path)?;
        if let Some(block_index) = pack.chunks(4096).position(|block| block == prefix) {
            damage(&mut pack[block_index * 4096..]);
            fs::File::options()
                .write(true)
                .open(path)?
                .write_all(&pack)?;
        }
    }
    Ok(())
}

#[test]
fn forty_cold_edges_take_at_most_1_3_copies() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 40).with_regions(4))?;
    cluster.publish_seeded_file(IMAGE_PATH, 1, IMAGE_SIZE)?;
    std::thread::scope(|scope| {
        let cluster = &cluster;
        for edge_index in 0..40 {
            scope.spawn(move || download_image(cluster, edge_index).unwrap());
        }
    });
    let copy_count = count_origin_copies(&cluster)?;
    assert!((1.0..=1.3).contains(&copy_count), "{copy_count}");
    Ok(())
}

#[test]
fn running_edge_refetches_only_its_damaged_segments() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = &cluster.edges[0];
    cluster.publish_seeded_file(IMAGE_PATH, 1, IMAGE_SIZE)?;
    download_image(&cluster, 0)?;
    wait_until("all segments are on disk", || {
        edge.read_metrics().is_ok_and(|metrics| {
            metrics.sum("splitkey_edge_cache_disk_used_bytes") > IMAGE_SIZE as f64
        })
    })?;
    edge.restart()?;
    cluster.wait_until_serving(0)?;
    let first_segment = Content::new(IMAGE_PATH, 1).generate_bytes(0, 2 << 20);
    damage_segment(edge, 1, |record| record[1 << 20] ^= 1)?;
    damage_segment(edge, 2, |record| record[4096..(2 << 20) + 4096].fill(0))?;
    damage_segment(edge, 3, |record| {
        record[..2 << 20].copy_from_slice(&first_segment)
    })?;
    for _ in 0..2 {
        download_image(&cluster, 0)?;
    }
    assert_eq!(
        edge.read_metrics()?
            .sum("splitkey_edge_cache_corrupt_segments_total"),
        3.0
    );
    assert_eq!(
        (count_origin_copies(&cluster)? * SEGMENT_COUNT as f64).round(),
        SEGMENT_COUNT as f64 + 3.0
    );
    Ok(())
}

#[test]
fn edge_serves_from_a_file_system_that_is_full_or_smaller_than_its_cache() -> Result<()> {
    let cluster =
        Cluster::start_with(ClusterOptions::new(1, 1).with_edge_setting("cache.memory_size=8MiB"))?;
    let edge = &cluster.edges[0];
    cluster.publish_seeded_file(IMAGE_PATH, 1, IMAGE_SIZE)?;
    for (filler_size, is_full) in [("16M", true), ("4K", false)] {
        edge.kill()?;
        let script = r#"mount -t tmpfs -o size=16M tmpfs "$1" && fallocate -l "$2" "$1/filler" && exec "$0" edge --config "$3""#;
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script]);
        edge.start_command(
            command
                .args([&cluster.binary, &edge.data_directory])
                .arg(filler_size)
                .arg(&edge.config),
        )?;
        cluster.wait_until_serving(0)?;
        for _ in 0..2 {
            download_image(&cluster, 0)?;
        }
        let metric = if is_full {
            "splitkey_edge_cache_write_errors_total"
        } else {
            "splitkey_edge_cache_disk_used_bytes"
        };
        wait_until(&format!("{metric} is positive"), || {
            edge.read_metrics()
                .is_ok_and(|metrics| metrics.sum(metric) > 0.0)
        })?;
    }
    Ok(())
}

#[test]
fn prefetch_puts_one_copy_in_each_region_before_any_request() -> Result<()> {
    let options = ClusterOptions::new(3, 6)
        .with_regions(2)
        .with_edge_setting("fill.hedge_delay=10m");
    let cluster = Cluster::start_with(options)?;
    let tree = cluster.create_directory()?;
    write_file(&tree, IMAGE_PATH, 1, IMAGE_SIZE)?;
    cluster
        .create_admin_command("publish")
        .arg(&tree)
        .arg("--prefetch")
        .run_checked()?;
    for edge_index in [0, 5, 3] {
        let remote_bytes = cluster
            .read_metrics()?
            .sum(r#"splitkey_edge_fill_received_bytes_total{source="remote"}"#);
        for copy_count in [
            count_origin_copies(&cluster)?,
            remote_bytes / IMAGE_SIZE as f64,
        ] {
            assert!((1.0..1.01).contains(&copy_count), "{copy_count}");
        }
        download_image(&cluster, edge_index)?;
    }
    Ok(())
}

#[test]
fn edges_next_to_the_origin_fill_for_distant_ones_until_they_die() -> Result<()> {
    let options = ClusterOptions::new(1, 6)
        .with_regions(3)
        .with_edge_setting("fill.hedge_delay=10m");
    let cluster = Cluster::start_with(options)?;
    let (near_edges, distant_edges) = cluster.edges.split_at(2);
    let _proxies = cluster.delay_paths_to_origins(distant_edges, Duration::from_millis(150))?;
    let sum_metric = |edges: &[Node], name| -> f64 {
        let read_value = |edge: &Node| edge.read_metrics().map_or(0.0, |metrics| metrics.sum(name));
        edges.iter().map(read_value).sum()
    };
    wait_until("every edge knows both gateways", || {
        (cluster.edges.chunks(1)).all(|edge| sum_metric(edge, "splitkey_edge_fill_gateways") == 2.0)
    })?;
    cluster.publish_seeded_file(IMAGE_PATH, 1, IMAGE_SIZE)?;
    (0..6)
        .rev()
        .try_for_each(|edge_index| download_image(&cluster, edge_index))?;
    let origin_bytes = r#"splitkey_edge_fill_received_bytes_total{source="origin"}"#;
    assert_eq!(sum_metric(distant_edges, origin_bytes), 0.0);
    assert!(count_origin_copies(&cluster)? < 1.01);

    near_edges.iter().try_for_each(Node::kill)?;
    cluster.publish_seeded_file(IMAGE_PATH, 2, IMAGE_SIZE)?;
    for edge_index in 2..6 {
        let body = cluster.get(edge_index, IMAGE_PATH)?.body;
        assert_eq!(identify_version(IMAGE_PATH, 0, &body)?, 2);
    }
    let copy_count = count_origin_copies(&cluster)?;
    assert!(copy_count < 2.3, "{copy_count}");
    Ok(())
}

#[test]
fn each_site_fills_from_its_own_origins_what_no_other_site_has() -> Result<()> {
    let mut options = ClusterOptions::new(4, 2)
        .with_regions(2)
        .with_edge_setting("fill.hedge_delay=10m")
        .with_edge_setting("fill.nearest_site_limit=1MiB");
    options.origin_regions = Some(2);
    let cluster = Cluster::start_with(options)?;
    let paths = cluster.delay_paths_to_origins(&cluster.edges, Duration::from_millis(150))?;
    let read_region =
        |index: usize| cluster.origins[index].read_config().unwrap()["region"].clone();
    for (index, path) in paths.iter().enumerate() {
        if (read_region(index % 4) == read_region(0)) == (index < 4) {
            path.set_delay(Duration::ZERO);
        }
    }
    let read_metric = |index: usize, name| cluster.edges[index].read_metrics().unwrap().sum(name);
    wait_until("each edge knows the gateways of both sites", || {
        (0..2).all(|index| read_metric(index, "splitkey_edge_fill_gateways") == 2.0)
    })?;
    for (version, edge_indexes, expected_copy_counts) in [(1, [0, 1], [1, 0]), (2, [1, 0], [1, 1])]
    {
        cluster.publish_seeded_file(IMAGE_PATH, version, IMAGE_SIZE)?;
        for edge_index in edge_indexes {
            let body = cluster.get(edge_index, IMAGE_PATH)?.body;
            assert_eq!(identify_version(IMAGE_PATH, 0, &body)?, version);
        }
        let origin_bytes = r#"splitkey_edge_fill_received_bytes_total{source="origin"}"#;
        assert_eq!(
            [0, 1].map(|index| read_metric(index, origin_bytes) as u64),
            expected_copy_counts.map(|count| count * IMAGE_SIZE)
        );
    }
    Ok(())
}

/// Their peers take over their segments, and they later serve requests that are no longer awaited.
#[test]
fn owners_that_were_bypassed_for_lack_of_cpu_take_no_second_copy() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 6).with_regions(2))?;
    cluster.publish_seeded_file(IMAGE_PATH, 1, IMAGE_SIZE)?;
    let starved_edges = [1, 2, 3, 4].map(|index| &cluster.edges[index]);
    starved_edges.into_iter().for_each(Node::pause);
    download_image(&cluster, 0)?;
    starved_edges.into_iter().for_each(Node::resume);
    (1..6).try_for_each(|edge_index| download_image(&cluster, edge_index))?;
    let copy_count = count_origin_copies(&cluster)?;
    assert!(copy_count <= 1.15, "{copy_count}");
    Ok(())
}
