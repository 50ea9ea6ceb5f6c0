//! Origins that are cut off from the edge and return.

use anyhow::{Result, ensure};
use splitkey_harness::Mode;

use crate::{
    LARGE_FILE, SECOND, SMALL_FILE,
    client::{Client, Request},
    draw_request, run_seeds,
    world::World,
};

/// The large file then takes 200 s.
const SLOW_RATE: f64 = 30e3;

fn add_slow_download(world: &mut World, mode: Mode) -> Result<()> {
    // Smaller than what the client reads in a second, so that the edge sees its pace.
    let client = world.add_client_with_buffer(mode, vec![Request::for_file(LARGE_FILE)], 20_000)?;
    client.max_rate = SLOW_RATE;
    Ok(())
}

#[test]
fn established_downloads_outlast_an_outage_of_two_minutes() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 3])?;
        for mode in Mode::ALL {
            add_slow_download(&mut world, mode)?;
        }
        world.run_for(5 * SECOND)?;
        let cut_count = if seed % 2 == 0 { 3 } else { 2 };
        (0..cut_count).for_each(|index| world.partition_origin(index, 120 * SECOND));
        world.run_for(120 * SECOND)?;
        for (client, mode) in world.clients.iter().zip(Mode::ALL) {
            let has_kept_pace = client.received_length as f64 > 120.0 * SLOW_RATE;
            ensure!(
                has_kept_pace || mode == Mode::Tls13,
                "{mode:?} read {} bytes",
                client.received_length
            );
        }

        // The old links are still silent.
        world.run_for(SECOND)?;
        world.add_client(Mode::Sha256, vec![Request::for_file(SMALL_FILE)])?;
        world.run_until("a new client is served", SECOND, |world| {
            world.clients[3].is_complete()
        })?;

        world
            .clients
            .iter_mut()
            .for_each(|client| client.max_rate = 1e6);
        world.run_until_disconnected(130 * SECOND)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        world.run_until("the retired links are closed", 3 * SECOND, |world| {
            world.count_links() == 3
        })
    })
}

#[test]
fn requests_to_a_silent_origin_get_a_close_within_2_seconds() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 2])?;
        for mode in Mode::ALL.repeat(4) {
            world
                .add_client(mode, vec![Request::for_file(SMALL_FILE)])?
                .is_persistent = true;
        }
        world.run_for(SECOND * (1 + seed as u32))?;
        let healthy_count = world.origins[1].engine.get_connection_count();
        // These are at various stages of their handshakes.
        for mode in Mode::ALL.repeat(4) {
            world.add_client(mode, vec![Request::for_file(SMALL_FILE)])?;
            world.run_for(SECOND / 500)?;
        }
        world.partition_origin(0, 60 * SECOND);
        for client in &mut world.clients[..6] {
            client.add_request(Request::for_file(SMALL_FILE));
        }
        world.run_for(SECOND * 3 / 2)?;
        ensure!((world.clients.iter()).all(|client| client.is_complete() || client.is_closed()));
        let open_count = world.clients[..12]
            .iter()
            .filter(|client| !client.is_closed())
            .count();
        ensure!(
            open_count == healthy_count && healthy_count < 12,
            "{open_count} connections are open"
        );
        Ok(())
    })
}

#[test]
fn idle_connections_of_a_silent_origin_are_closed_before_they_are_reused() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 2])?;
        for mode in Mode::ALL.repeat(2) {
            world
                .add_client(mode, vec![Request::for_file(SMALL_FILE)])?
                .is_persistent = true;
        }
        world.run_for(6 * SECOND)?;
        let expected_count = world.origins[0].engine.get_connection_count();
        world.partition_origin(0, 60 * SECOND);
        world.run_for(SECOND * 7 / 2)?;
        let closed_count = world
            .clients
            .iter()
            .filter(|client| client.is_closed())
            .count();
        ensure!(closed_count == expected_count && expected_count > 0);
        Ok(())
    })
}

#[test]
fn requests_wait_through_a_short_outage_if_there_is_no_other_origin() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        for mode in Mode::ALL {
            world.add_client(mode, Vec::new())?.is_persistent = true;
        }
        world.run_for(SECOND)?;
        world.origins[0].resume_time = world.now + 8 * SECOND;
        for client in &mut world.clients {
            client.add_request(Request::for_file(SMALL_FILE));
        }
        world.run_for(9 * SECOND)?;
        ensure!(
            world
                .clients
                .iter()
                .all(|client| client.is_complete() && !client.is_closed())
        );
        Ok(())
    })
}

#[test]
fn both_sides_give_up_a_link_that_stays_silent() -> Result<()> {
    run_seeds(1, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        add_slow_download(&mut world, Mode::Tls13)?;
        world.run_for(5 * SECOND)?;
        world.partition_origin(0, 1000 * SECOND);
        world.run_for(290 * SECOND)?;
        ensure!(!world.clients[0].is_closed());
        world.run_until_disconnected(20 * SECOND)
    })
}

#[test]
fn pauses_of_one_second_close_no_connection() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 3])?;
        for index in 0..12 {
            world.origins[index % 3].resume_time = world.now + SECOND;
            for mode in Mode::ALL {
                let requests = (0..4).map(|_| draw_request(&mut world.random)).collect();
                world.add_client(mode, requests)?;
                world.run_for(SECOND / 7)?;
            }
        }
        world.run_until_disconnected(300 * SECOND)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        Ok(())
    })
}

#[test]
fn stalled_download_survives_a_link_whose_directions_recover_at_different_times() -> Result<()> {
    run_seeds(2, |site, seed| {
        let mut world = World::start(site, seed, &[1000; 2])?;
        for _ in 0..2 {
            add_slow_download(&mut world, Mode::Tls13)?;
        }
        world.run_for(5 * SECOND)?;
        (0..2).for_each(|index| world.partition_origin(index, 20 * SECOND));
        // The origins' retransmissions arrive 20 s before the edge's.
        (world.origins.iter_mut()).for_each(|origin| origin.delay_input(20 * SECOND));
        world.run_for(70 * SECOND)?;
        (world.clients.iter_mut()).for_each(|client| client.max_rate = 1e6);
        world.run_until_disconnected(30 * SECOND)?;
        ensure!(world.clients.iter().all(Client::is_complete));
        Ok(())
    })
}

#[test]
fn download_that_fits_in_its_reserve_completes_during_the_outage() -> Result<()> {
    run_seeds(2, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        add_slow_download(&mut world, Mode::Sha256)?;
        world.clients[0].max_rate = 100e3;
        world.run_for(5 * SECOND)?;
        world.partition_origin(0, 120 * SECOND);
        world.run_until("the download is complete", 70 * SECOND, |world| {
            world.clients[0].is_complete()
        })
    })
}
