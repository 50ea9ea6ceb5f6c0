//! Seeded, deterministic simulation of the origin's and the edge's state machines.
//!
//! `SIMULATION_SEEDS=100..5000` selects other seeds. All durations are virtual.

mod cache;
mod client;
mod lying_edge;
mod outages;
mod overload;
mod pipeline_takeover;
mod pipelines;
mod reserves;
mod site;
mod takeover;
mod world;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{RngExt, rngs::StdRng};
use rayon::prelude::*;
use splitkey_edge::relay::{LinkHealth, RelayConfig};
use splitkey_harness::Mode;
use splitkey_tagging::TaggingConfig;

use self::{
    client::{Client, Request},
    site::{FILE_SIZES, Site, VERSION_COUNT},
    world::World,
};

const SECOND: Duration = Duration::from_secs(1);
const SMALL_FILE: usize = 2;
const MEDIUM_FILE: usize = 5;
const LARGE_FILE: usize = 6;

fn run_seeds(seed_count: u64, scenario: impl Fn(&Site, u64) -> Result<()> + Sync) -> Result<()> {
    run_seeds_with(TaggingConfig::default(), seed_count, scenario)
}

fn run_seeds_with(
    tagging_config: TaggingConfig,
    seed_count: u64,
    scenario: impl Fn(&Site, u64) -> Result<()> + Sync,
) -> Result<()> {
    let seeds = std::env::var("SIMULATION_SEEDS").unwrap_or(format!("0..{seed_count}"));
    let (start, end) = seeds
        .split_once("..")
        .context("SIMULATION_SEEDS is not START..END")?;
    let site = Site::create(tagging_config, &FILE_SIZES)?;
    (start.parse::<u64>()?..end.parse()?)
        .into_par_iter()
        .try_for_each(|seed| scenario(&site, seed).with_context(|| format!("seed {seed}")))
}

fn draw_request(random: &mut StdRng) -> Request {
    let file_count = FILE_SIZES.len() - usize::from(random.random_bool(0.8));
    let mut request = Request::for_file(random.random_range(0..file_count));
    if !request.range.is_empty() && random.random_bool(0.4) {
        let start = random.random_range(request.range.clone());
        request.range = start..random.random_range(start..request.range.end) + 1;
    }
    request.padding_length = random.random_range(0..7000);
    request
}

/// Without `has_failures`, faults only cost time, so every response must complete.
fn run_random_history(site: &Site, seed: u64, has_failures: bool) -> Result<u64> {
    let mut world = World::start(site, seed, &[1000; 3])?;
    for _ in 0..40 {
        let random = &mut world.random;
        let (origin_index, delay) = (random.random_range(0..3), random.random_range(0..100));
        match random.random_range(0..if has_failures { 21 } else { 14 }) {
            0..10 => {
                let (mode, pipeline_depth) = (
                    Mode::ALL[random.random_range(0..3)],
                    random.random_range(1..20),
                );
                let requests = (0..random.random_range(1..20))
                    .map(|_| draw_request(random))
                    .collect();
                world.add_client(mode, requests)?.pipeline_depth = pipeline_depth;
            }
            10..12 => world.version = (world.version + 1).min(VERSION_COUNT - 1),
            12..14 => {
                let resume_time = &mut world.origins[origin_index].resume_time;
                let duration = SECOND.mul_f64(random.random());
                // Overlapping pauses of one origin add up to a silence, which is a failure.
                if has_failures || *resume_time < world.now {
                    *resume_time = world.now + duration;
                }
            }
            14 => world.origins[origin_index].resume_time = world.now + 16 * SECOND,
            15..17 => world.cut_link(origin_index),
            17 => {
                let duration = SECOND.mul_f64(random.random_range(0.0..8.0));
                world.partition_origin(origin_index, duration)
            }
            _ => world
                .clients
                .iter()
                .rev()
                .skip(origin_index)
                .take(1)
                .for_each(Client::close),
        }
        world.run_for(Duration::from_millis(delay))?;
    }
    world.run_until_disconnected(300 * SECOND)?;
    ensure!(has_failures || world.clients.iter().all(Client::is_complete));

    world.run_for(17 * SECOND)?;
    for mode in Mode::ALL {
        world.add_client(mode, vec![Request::for_file(MEDIUM_FILE)])?;
    }
    world.run_until_disconnected(10 * SECOND)?;
    ensure!(
        world.clients.iter().rev().take(3).all(Client::is_complete),
        "service did not recover"
    );
    Ok(world.get_trace_hash())
}

#[test]
fn every_response_completes_under_delays_pauses_and_publishes() -> Result<()> {
    run_seeds(24, |site, seed| {
        run_random_history(site, seed, false).map(drop)
    })
}

#[test]
fn failures_cause_no_wrong_byte_stale_answer_or_leaked_connection() -> Result<()> {
    run_seeds(24, |site, seed| {
        run_random_history(site, seed, true).map(drop)
    })
}

#[test]
fn seed_determines_the_history() -> Result<()> {
    run_seeds(2, |site, seed| {
        let hash = run_random_history(site, seed, true)?;
        ensure!(hash == run_random_history(site, seed, true)?);
        ensure!(hash != run_random_history(site, !seed, true)?);
        Ok(())
    })
}

#[test]
fn new_connections_leave_a_paused_origin_within_half_a_second() -> Result<()> {
    run_seeds(16, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 3])?;
        world.origins[0].resume_time = world.now + 5 * SECOND;
        for mode in Mode::ALL {
            world.add_client(mode, vec![Request::for_file(SMALL_FILE)])?;
        }
        world.run_until("every client has a server byte", SECOND / 2, |world| {
            world
                .clients
                .iter()
                .all(|client| client.get_pipe().written_length > 0)
        })?;
        world.run_for(6 * SECOND)?;
        ensure!(world.clients.iter().all(Client::is_complete));

        for _ in 0..30 {
            world.add_client(Mode::Sha1, Vec::new())?.is_persistent = true;
        }
        world.run_until("the origins have equal loads again", SECOND, |world| {
            world
                .origins
                .iter()
                .all(|origin| origin.engine.get_connection_count() == 10)
        })
    })
}

#[test]
fn stalled_clients_delay_no_other_and_time_out() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        for mode in Mode::ALL {
            world
                .add_client(mode, vec![Request::for_file(LARGE_FILE)])?
                .is_stalled = true;
        }
        world.run_for(2 * SECOND)?;
        world.add_client(Mode::Tls13, vec![Request::for_file(SMALL_FILE)])?;
        world.run_until("the last client is served", SECOND / 2, |world| {
            world.clients[3].is_complete()
        })?;
        world.run_until("the edge has dropped every client", 65 * SECOND, |world| {
            world
                .clients
                .iter()
                .all(|client| client.get_pipe().is_dropped_by_edge)
        })
    })
}

#[test]
fn edge_finishes_tagged_responses_without_an_origin_and_refuses_new_clients() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        world
            .add_client(Mode::Sha256, vec![Request::for_file(MEDIUM_FILE)])?
            .is_stalled = true;
        world.run_for(SECOND)?;
        world.origins[0].resume_time = world.now + 100 * SECOND;
        world.run_until("the link times out", 16 * SECOND, |world| {
            world.edge.get_health() == LinkHealth::Unavailable
        })?;
        world.clients[0].is_stalled = false;
        world.add_client(Mode::Sha256, vec![Request::for_file(SMALL_FILE)])?;
        world.run_until("the new client is refused", SECOND / 10, |world| {
            world.clients[1].is_closed()
        })?;
        world.run_until_disconnected(10 * SECOND)?;
        ensure!(world.clients[0].is_complete());
        Ok(())
    })
}

#[test]
fn refused_connection_tries_another_origin_and_is_then_reset() -> Result<()> {
    run_seeds(8, |site, seed| {
        for (connection_limits, is_capacity_sufficient) in [([2, 1000], true), ([2, 2], false)] {
            let mut world = World::start(site, seed, &connection_limits)?;
            for _ in 0..20 {
                world
                    .add_client(Mode::Sha1, vec![Request::for_file(SMALL_FILE)])?
                    .is_persistent = true;
            }
            world.run_until("every client is served or refused", SECOND, |world| {
                world
                    .clients
                    .iter()
                    .all(|client| client.is_complete() || client.is_closed())
            })?;
            ensure!(world.clients.iter().all(Client::is_complete) == is_capacity_sufficient);
        }
        Ok(())
    })
}

#[test]
fn origin_with_a_tag_backlog_refuses_connections_until_it_has_served_the_backlog() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut world = World::start(site, seed, &[10_000])?;
        world.origins[0].is_tagging_paused = true;
        for _ in 0..12 {
            for _ in 0..100 {
                // The responses share their loads, so only this length makes each count with 1 ms.
                let mut request = Request::for_file(LARGE_FILE);
                request.range.end = 900_000;
                world.add_client(Mode::Sha1, vec![request])?;
            }
            world.run_for(SECOND / 2)?;
        }
        let refused_count = world
            .clients
            .iter()
            .filter(|client| client.is_closed())
            .count();
        ensure!(
            (100..=175).contains(&refused_count),
            "{refused_count} were refused"
        );
        world.origins[0].is_tagging_paused = false;
        world.run_until_disconnected(30 * SECOND)?;
        world.add_client(Mode::Sha1, vec![Request::for_file(SMALL_FILE)])?;
        world.run_until_disconnected(10 * SECOND)?;
        let incomplete_clients = world.clients.iter().filter(|client| !client.is_complete());
        ensure!(incomplete_clients.count() == refused_count);
        Ok(())
    })
}

#[test]
fn drain_of_either_node_finishes_responses_and_closes_idle_connections() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        for (mode, file_index) in Mode::ALL
            .into_iter()
            .zip([SMALL_FILE, LARGE_FILE, LARGE_FILE])
        {
            world
                .add_client(mode, vec![Request::for_file(file_index)])?
                .is_persistent = true;
        }
        world.run_for(SECOND / 4)?;
        if seed % 2 == 0 {
            world.edge.start_drain();
        } else {
            world.origins[0].engine.start_drain();
        }
        world.run_until("every response is complete", 60 * SECOND, |world| {
            world.clients.iter().all(Client::is_complete)
        })?;
        world.run_until_disconnected(4 * SECOND)
    })
}

#[test]
fn pipelined_request_starts_its_barrier_while_an_earlier_one_is_pending() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start_with(site, seed, &[1000], RelayConfig::default())?;
        world.origins[0].are_barriers_paused = true;
        let requests = vec![Request::for_file(SMALL_FILE); 2];
        world.add_client(Mode::Sha256, requests)?.pipeline_depth = 1;
        world.run_for(SECOND / 2)?;
        ensure!(world.origins[0].barriers.len() == 1);
        // The client checks that the second response has this version.
        world.version += 1;
        world.clients[0].pipeline_depth = 2;
        world.run_for(SECOND / 2)?;
        ensure!(world.origins[0].barriers.len() == 2);
        world.origins[0].are_barriers_paused = false;
        world.run_until_disconnected(10 * SECOND)?;
        ensure!(world.clients[0].is_complete());
        Ok(())
    })
}
