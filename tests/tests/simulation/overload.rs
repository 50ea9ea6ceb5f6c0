//! Admission under overload.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use splitkey_harness::Mode;
use splitkey_origin::admission::AdmissionConfig;

use crate::{
    LARGE_FILE, SECOND, SMALL_FILE,
    client::{Client, Request},
    run_seeds,
    world::World,
};

const FLOOD_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

/// Adds a client from another prefix than the flood's, and returns its index.
fn add_honest_client(world: &mut World) -> Result<usize> {
    world.add_client(Mode::Sha1, vec![Request::for_file(SMALL_FILE)])?;
    Ok(world.clients.len() - 1)
}

#[test]
fn prefix_that_exhausts_a_budget_leaves_service_to_another_on_its_edge() -> Result<()> {
    let default = AdmissionConfig::default;
    let cases = [
        AdmissionConfig {
            max_connections: 90,
            ..default()
        },
        AdmissionConfig {
            connection_memory: "2880 KiB".parse().unwrap(),
            ..default()
        },
        AdmissionConfig {
            handshakes_per_second: 40,
            ..default()
        },
    ];
    run_seeds(4, |site, seed| {
        for config in cases.clone() {
            let mut world =
                World::start_with_admission(site, seed, vec![config], Default::default())?;
            for _ in 0..100 {
                let requests = vec![Request::for_file(LARGE_FILE)];
                world
                    .add_client_from(FLOOD_ADDRESS, Mode::Sha1, requests)?
                    .is_stalled = true;
            }
            world.run_until("the flood is refused", 2 * SECOND, |world| {
                world
                    .clients
                    .iter()
                    .any(|client| client.get_pipe().is_dropped_by_edge)
            })?;
            world.run_for(SECOND / 2)?;
            let index = add_honest_client(&mut world)?;
            world.run_until("the honest client is served", 20 * SECOND, |world| {
                world.clients[index].is_complete()
            })?;
        }
        Ok(())
    })
}

#[test]
fn tag_backlog_refuses_the_prefix_that_causes_it_and_admits_another() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut world = World::start(site, seed, &[10_000])?;
        world.origins[0].is_tagging_paused = true;
        for _ in 0..12 {
            for _ in 0..100 {
                world.add_client_from(
                    FLOOD_ADDRESS,
                    Mode::Sha1,
                    vec![Request::for_file(SMALL_FILE)],
                )?;
            }
            world.run_for(SECOND / 2)?;
        }
        ensure!(world.clients.last().is_some_and(Client::is_closed));
        let index = add_honest_client(&mut world)?;
        world.run_for(SECOND)?;
        world.origins[0].is_tagging_paused = false;
        world.run_until_disconnected(30 * SECOND)?;
        ensure!(world.clients[index].is_complete());
        Ok(())
    })
}

#[test]
fn five_times_the_uplink_keeps_the_cap_and_the_goodput_and_recovers() -> Result<()> {
    const CAP: usize = 125_000;
    run_seeds(2, |site, seed| {
        let config = AdmissionConfig {
            uplink_megabits_per_second: 1,
            ..AdmissionConfig::default()
        };
        let mut world = World::start_with_admission(site, seed, vec![config], Default::default())?;
        // Returns the origin's bytes and the completed downloads of each second.
        let mut offer_load = |rate: u32, seconds| -> Result<Vec<(usize, usize)>> {
            let measure = |world: &World| {
                let complete_clients = world.clients.iter().filter(|client| client.is_complete());
                (world.origins[0].sent_length, complete_clients.count())
            };
            let run_second = |_| {
                let (start_time, (start_length, start_count)) = (world.now, measure(&world));
                for index in 1..=rate {
                    add_honest_client(&mut world)?;
                    world.run_for(start_time + SECOND * index / rate - world.now)?;
                }
                let (length, count) = measure(&world);
                Ok((length - start_length, count - start_count))
            };
            (0..seconds).map(run_second).collect()
        };
        let (length, count) = offer_load(20, 2)?[1];
        let capacity = CAP * count / length;
        let overload = offer_load(5 * capacity as u32, 4)?;
        ensure!(
            overload.iter().all(|(length, _)| *length <= CAP),
            "{overload:?}"
        );
        let goodput = overload[1..].iter().map(|(_, count)| count).sum::<usize>() / 3;
        ensure!(
            goodput >= capacity * 8 / 10,
            "{overload:?} at a capacity of {capacity}"
        );
        offer_load(20, 2)?;
        world.run_until_disconnected(10 * SECOND)?;
        ensure!(
            world.clients.iter().rev().take(20).all(Client::is_complete),
            "service did not recover"
        );
        // Each client was served, or refused before its handshake.
        ensure!(
            world
                .clients
                .iter()
                .all(|client| client.is_complete() || client.get_pipe().written_length == 0)
        );
        Ok(())
    })
}
