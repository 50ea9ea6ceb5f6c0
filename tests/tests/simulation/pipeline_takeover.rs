//! Kept-alive and pipelined connections whose origin fails. No client resumes or repeats a request.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use splitkey_harness::Mode;
use splitkey_tagging::TaggingConfig;

use crate::{
    LARGE_FILE, MEDIUM_FILE, SECOND, SMALL_FILE,
    client::{Client, Request},
    draw_request, run_seeds_with,
    site::Site,
    world::World,
};

const CLIENT_COUNT: usize = 6;
const FILES: [usize; 4] = [SMALL_FILE, LARGE_FILE, MEDIUM_FILE, SMALL_FILE];

fn create_config() -> TaggingConfig {
    TaggingConfig {
        outage_reserve: Duration::ZERO,
        ..TaggingConfig::default()
    }
}

/// Returns once all origins hold a descriptor of each client's large file.
fn start_pipelines<'a>(site: &'a Site, seed: u64, files: &[usize]) -> Result<World<'a>> {
    let mut world = World::start(site, seed, &[1000; 3])?;
    for index in 0..CLIENT_COUNT {
        let requests = files.iter().copied().map(Request::for_file).collect();
        let mode = [Mode::Sha1, Mode::Sha256][index % 2];
        let client = world.add_client_with_buffer(mode, requests, 20_000)?;
        (client.max_rate, client.pipeline_depth) = (400e3, [1, 10][index / 2 % 2]);
    }
    world.run_until("the descriptors are shared", SECOND, |world| {
        (world.origins.iter()).all(|origin| origin.count_descriptors() == CLIENT_COUNT)
    })?;
    // The last `Descriptor` frame has yet to reach the edge.
    world.run_for(SECOND / 4)?;
    ensure!(world.origins[0].engine.get_connection_count() > 0);
    Ok(world)
}

fn wait_for_closes(world: &mut World) -> Result<()> {
    world.run_until("every client has closed", 200 * SECOND, |world| {
        world.clients.iter().all(Client::is_closed)
    })
}

fn wait_for_releases(world: &mut World) -> Result<()> {
    world.run_until("the holders have no descriptor", 3 * SECOND, |world| {
        (world.origins[1..].iter()).all(|origin| origin.count_descriptors() == 0)
    })
}

fn fail_first_origin(world: &mut World, seed: u64) -> Result<()> {
    match seed % 3 {
        0 => world.kill_origin(0, 1000 * SECOND)?,
        1 => world.origins[0].resume_time = world.now + 1000 * SECOND,
        _ => world.partition_origin(0, 1000 * SECOND),
    }
    Ok(())
}

#[test]
fn response_outlives_its_origin_and_its_connection_ends_after_it() -> Result<()> {
    run_seeds_with(create_config(), 12, |site, seed| {
        let mut world = start_pipelines(site, seed, &FILES)?;
        fail_first_origin(&mut world, seed)?;
        wait_for_closes(&mut world)?;
        for client in &world.clients {
            ensure!(client.response_start_time.is_none(), "a response is cut");
            ensure!(matches!(client.count_unanswered_requests(), 0 | 2));
            ensure!(
                client.longest_stall < 2 * SECOND,
                "stalled for {:?}",
                client.longest_stall
            );
        }
        ensure!(!world.clients.iter().all(Client::is_complete));
        wait_for_releases(&mut world)
    })
}

#[test]
fn connection_stays_at_an_origin_that_is_only_late() -> Result<()> {
    run_seeds_with(create_config(), 6, |site, seed| {
        let mut world = start_pipelines(site, seed, &FILES)?;
        if seed % 2 == 0 {
            world.origins[0].resume_time = world.now + SECOND;
        } else {
            world.origins[0].is_tagging_paused = true;
        }
        world.run_for(6 * SECOND)?;
        world.origins[0].is_tagging_paused = false;
        wait_for_closes(&mut world)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        wait_for_releases(&mut world)
    })
}

/// The clients check each byte, so a home that resumes beside a holder must agree with it.
#[test]
fn failure_at_any_time_cuts_no_response_older_than_1_second() -> Result<()> {
    run_seeds_with(create_config(), 48, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 3])?;
        for index in 0..12 {
            let random = &mut world.random;
            let (depth, rate) = (random.random_range(1..12), random.random_range(0.3e6..4e6));
            let mut requests = Vec::from_iter((0..16).map(|_| draw_request(random)));
            requests[random.random_range(0..4)] = Request::for_file(LARGE_FILE);
            requests[random.random_range(0..8)] = Request::for_file(LARGE_FILE);
            let mode = [Mode::Sha1, Mode::Sha256][index % 2];
            let client = world.add_client_with_buffer(mode, requests, 100_000)?;
            (client.max_rate, client.pipeline_depth) = (rate, depth);
        }
        let delay = SECOND.mul_f64(world.random.random_range(0.0..6.0));
        world.run_for(delay)?;
        let failure_time = world.now;
        if seed % 4 == 3 {
            let duration = SECOND.mul_f64(world.random.random_range(1.0..3.0));
            world.origins[0].resume_time = world.now + duration;
        } else {
            fail_first_origin(&mut world, seed / 4)?;
        }
        wait_for_closes(&mut world)?;
        for start_time in (world.clients.iter()).filter_map(|client| client.response_start_time) {
            let age = failure_time - start_time;
            ensure!(age < SECOND, "a response of age {age:?} is cut");
        }
        Ok(())
    })
}

#[test]
fn response_without_a_descriptor_is_withheld_from_a_pipeline() -> Result<()> {
    run_seeds_with(create_config(), 8, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        // The first response outlasts the edge's attempts to find a holder of the second.
        let mut requests = [MEDIUM_FILE, LARGE_FILE].map(Request::for_file);
        requests[0].range.end = 400_000;
        let client = world.add_client_with_buffer(Mode::Sha1, requests.into(), 20_000)?;
        (client.pipeline_depth, client.max_rate) = (2, 30e3);
        world.run_for(SECOND.mul_f64([0.3, 1.0][seed as usize % 2]))?;
        world.kill_origin(0, SECOND)?;
        wait_for_closes(&mut world)?;
        let client = &world.clients[0];
        ensure!(client.count_unanswered_requests() == 1);
        ensure!(client.response_start_time.is_none(), "a response is cut");
        Ok(())
    })
}

#[test]
fn open_descriptor_replaces_a_final_one_that_its_home_could_not_share() -> Result<()> {
    run_seeds_with(create_config(), 4, |site, seed| {
        let mut world = start_pipelines(site, seed, &[LARGE_FILE])?;
        world.origins[0].engine.start_drain();
        for origin in &mut world.origins[1..] {
            origin.resume_time = world.now + SECOND;
        }
        world.run_for(SECOND * 9 / 10)?;
        ensure!(
            world.origins[0].count_descriptors() > CLIENT_COUNT,
            "no response is sealed"
        );
        world.kill_origin(0, 1000 * SECOND)?;
        wait_for_closes(&mut world)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        wait_for_releases(&mut world)
    })
}

#[test]
fn download_that_leaves_a_draining_origin_releases_its_open_descriptor_too() -> Result<()> {
    run_seeds_with(create_config(), 2, |site, seed| {
        let mut world = start_pipelines(site, seed, &[LARGE_FILE])?;
        world.origins[0].engine.start_drain();
        world.run_until("the origin has drained", 3 * SECOND, |world| {
            world.origins[0].engine.get_connection_count() == 0
        })?;
        wait_for_closes(&mut world)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        wait_for_releases(&mut world)
    })
}

#[test]
fn responses_that_are_tagged_at_once_get_no_descriptor() -> Result<()> {
    run_seeds_with(create_config(), 2, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 2])?;
        let requests = vec![Request::for_file(MEDIUM_FILE); 4];
        world.add_client(Mode::Sha1, requests)?.max_rate = 200e3;
        while !world.clients[0].is_closed() {
            world.run_for(SECOND / 10)?;
            ensure!((world.origins.iter()).all(|origin| origin.count_descriptors() == 0));
        }
        Ok(())
    })
}
