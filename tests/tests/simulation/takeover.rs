//! Downloads that move between origins. No client resumes.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use splitkey_harness::Mode;
use splitkey_tagging::TaggingConfig;

use crate::{
    LARGE_FILE, SECOND,
    client::{Client, Request},
    run_seeds_with,
    site::Site,
    world::World,
};

const DOWNLOAD_COUNT: usize = 6;

fn create_config(outage_reserve: Duration) -> TaggingConfig {
    TaggingConfig {
        min_takeover_size: "1 MiB".parse().unwrap(),
        outage_reserve,
        ..TaggingConfig::default()
    }
}

/// Returns once all origins hold the descriptors of downloads that read at `rate`.
fn start_downloads(site: &Site, seed: u64, origin_count: usize, rate: f64) -> Result<World<'_>> {
    let mut world = World::start(site, seed, &vec![1000; origin_count])?;
    for mode in [Mode::Sha1, Mode::Sha256].repeat(DOWNLOAD_COUNT / 2) {
        let requests = vec![Request::for_file(LARGE_FILE)];
        world
            .add_client_with_buffer(mode, requests, 20_000)?
            .max_rate = rate;
    }
    world.run_until("the descriptors are shared", 2 * SECOND, |world| {
        (world.origins.iter()).all(|origin| origin.count_descriptors() == DOWNLOAD_COUNT)
    })?;
    // The last `Descriptor` frame has yet to reach the edge.
    world.run_for(SECOND / 4)?;
    Ok(world)
}

fn finish_downloads(world: &mut World, max_stall: Duration) -> Result<()> {
    world.run_until("every client has closed", 600 * SECOND, |world| {
        world.clients.iter().all(Client::is_closed)
    })?;
    for client in &world.clients {
        ensure!(
            client.is_complete(),
            "cut after {} bytes",
            client.received_length
        );
        ensure!(
            client.longest_stall <= max_stall,
            "stalled for {:?}",
            client.longest_stall
        );
    }
    Ok(())
}

#[test]
fn download_that_ends_without_an_origin_leaves_no_descriptor() -> Result<()> {
    run_seeds_with(create_config(120 * SECOND), 6, |site, seed| {
        let mut world = start_downloads(site, seed, 3, 300e3)?;
        // The reserves then reach the end of the file.
        world.run_for(6 * SECOND)?;
        ensure!(world.origins[0].engine.get_connection_count() > 0);
        match seed % 3 {
            0 => world.kill_origin(0, 1000 * SECOND)?,
            1 => world.origins[0].resume_time = world.now + 4 * SECOND,
            _ => world.origins[0].engine.start_drain(),
        }
        world.run_for(6 * SECOND)?;
        ensure!(world.origins[1].count_descriptors() == DOWNLOAD_COUNT);
        finish_downloads(&mut world, 2 * SECOND)?;
        world.run_until("no origin holds a descriptor", 2 * SECOND, |world| {
            (world.origins.iter()).all(|origin| origin.count_descriptors() == 0)
        })
    })
}

#[test]
fn no_fault_of_one_origin_stalls_a_download_without_a_reserve_for_2_seconds() -> Result<()> {
    run_seeds_with(create_config(Duration::ZERO), 20, |site, seed| {
        let mut world = start_downloads(site, seed, 3, 1e6)?;
        let delay = SECOND.mul_f64(world.random.random_range(0.0..0.5));
        world.run_for(delay)?;
        match seed % 5 {
            0 => world.kill_origin(0, 1000 * SECOND)?,
            1 => world.origins[0].resume_time = world.now + 1000 * SECOND,
            2 => world.partition_origin(0, 1000 * SECOND),
            3 => world.origins[0].is_tagging_paused = true,
            _ => {
                world.origins[0].engine.start_drain();
                world.run_until("the origin has drained", SECOND, |world| {
                    world.origins[0].engine.get_connection_count() == 0
                })?;
            }
        }
        finish_downloads(&mut world, 2 * SECOND)
    })
}

/// The old links stay silent for twice as long as each outage, as they can in TCP's backoff.
#[test]
fn two_outages_of_60_seconds_55_seconds_apart_stall_no_download() -> Result<()> {
    run_seeds_with(create_config(120 * SECOND), 2, |site, seed| {
        let mut world = start_downloads(site, seed, 1 + 2 * (seed as usize % 2), 20e3)?;
        world.run_for(10 * SECOND)?;
        for _ in 0..2 {
            (0..world.origins.len()).for_each(|index| world.partition_origin(index, 60 * SECOND));
            world.run_for(115 * SECOND)?;
        }
        finish_downloads(&mut world, SECOND)
    })
}

#[test]
fn downloads_wait_through_an_outage_that_outlasts_their_reserve() -> Result<()> {
    run_seeds_with(create_config(Duration::ZERO), 2, |site, seed| {
        let mut world = start_downloads(site, seed, 2, 500e3)?;
        for index in 0..2 {
            world.partition_origin(index, 200 * SECOND);
            if seed % 2 == 0 {
                world.cut_link(index);
            }
        }
        finish_downloads(&mut world, 201 * SECOND)
    })
}

#[test]
fn download_whose_descriptor_is_lost_is_closed_so_that_its_client_can_resume() -> Result<()> {
    run_seeds_with(create_config(Duration::ZERO), 2, |site, seed| {
        let mut world = start_downloads(site, seed, 1, 1e6)?;
        world.kill_origin(0, SECOND)?;
        world.run_until_disconnected(8 * SECOND)?;
        ensure!(!world.clients.iter().any(Client::is_complete));
        Ok(())
    })
}

#[test]
fn downloads_survive_any_sequence_of_faults_that_leaves_a_holder() -> Result<()> {
    run_seeds_with(create_config(Duration::ZERO), 24, |site, seed| {
        let mut world = start_downloads(site, seed, 3, 300e3)?;
        for _ in 0..30 {
            let index = world.random.random_range(0..3);
            let duration = SECOND.mul_f64(world.random.random_range(0.0..4.0));
            match world.random.random_range(0..6) {
                0 if index > 0 => world.kill_origin(index, duration)?,
                0 | 1 => world.cut_link(index),
                2 => world.partition_origin(index, duration),
                3 => world.origins[index].resume_time = world.now + duration,
                // The previous origin then sends records while an attach is pending.
                4 => world.origins[index].are_barriers_paused ^= true,
                _ => world.origins[index].is_tagging_paused ^= true,
            }
            world.run_for(duration / 3)?;
        }
        for origin in &mut world.origins {
            (origin.are_barriers_paused, origin.is_tagging_paused) = (false, false);
        }
        finish_downloads(&mut world, Duration::MAX)?;
        world.run_until_disconnected(20 * SECOND)
    })
}
