//! How far a pipeline runs ahead of a response that waits for a fill.

use anyhow::{Result, ensure};
use splitkey_harness::Mode;

use crate::{
    LARGE_FILE, MEDIUM_FILE, SECOND, SMALL_FILE,
    client::Request,
    run_seeds,
    site::{FILE_SIZES, Site},
    world::World,
};

/// Returns a world whose only client has shown its speed on four large files.
fn start_fast_client(site: &Site, seed: u64) -> Result<World<'_>> {
    let mut world = World::start(site, seed, &[1000])?;
    let requests = vec![Request::for_file(LARGE_FILE); 4];
    let client = world.add_client_with_buffer(Mode::Sha1, requests, 1 << 20)?;
    (client.is_persistent, client.pipeline_depth) = (true, 10);
    world.run_until("the first files have arrived", 5 * SECOND, |world| {
        world.clients[0].is_complete()
    })?;
    world.misses.prefetch_count.set(0);
    Ok(world)
}

/// The tags of a large response, and so the responses behind it, reach the edge with its first credits.
#[test]
fn fast_client_has_every_response_behind_a_large_one_filled_in_its_first_quarter() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = start_fast_client(site, seed)?;
        let start_length = world.clients[0].received_length;
        // The client's buffer takes a sixth of the file. A client that read on would race the link's
        // random delays.
        world.clients[0].is_stalled = true;
        for file_index in [LARGE_FILE, SMALL_FILE, LARGE_FILE, MEDIUM_FILE, SMALL_FILE] {
            world.clients[0].add_request(Request::for_file(file_index));
        }
        world.run_until("the four later fills have started", SECOND / 2, |world| {
            world.misses.prefetch_count.get() == 4
        })?;
        let received_length = world.clients[0].received_length - start_length;
        ensure!(received_length < FILE_SIZES[LARGE_FILE] / 4);
        world.clients[0].is_stalled = false;
        world.run_until("every file has arrived", 5 * SECOND, |world| {
            world.clients[0].is_complete()
        })
    })
}

#[test]
fn fast_client_has_every_queued_response_filled_while_the_first_one_waits() -> Result<()> {
    run_seeds(8, |site, seed| {
        let mut world = start_fast_client(site, seed)?;
        world.misses.is_stalled.set(true);
        // These exceed the least window.
        for file_index in [MEDIUM_FILE; 9] {
            world.clients[0].add_request(Request::for_file(file_index));
        }
        world.run_until("the eight later fills have started", SECOND / 2, |world| {
            world.misses.prefetch_count.get() == 8
        })?;
        world.misses.is_stalled.set(false);
        world.run_until("every file has arrived", 5 * SECOND, |world| {
            world.clients[0].is_complete()
        })
    })
}

#[test]
fn window_closes_while_a_client_reads_nothing() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        let requests = vec![Request::for_file(LARGE_FILE); 4];
        let client = world.add_client_with_buffer(Mode::Sha1, requests, 1 << 20)?;
        (client.is_persistent, client.pipeline_depth) = (true, 10);
        world.run_for(20 * SECOND)?;
        ensure!(world.clients[0].is_complete());

        world.clients[0].is_stalled = true;
        world.misses.prefetch_count.set(0);
        for file_index in [LARGE_FILE, SMALL_FILE] {
            world.clients[0].add_request(Request::for_file(file_index));
        }
        world.run_for(10 * SECOND)?;
        ensure!(world.misses.prefetch_count.get() == 0);
        Ok(())
    })
}

#[test]
fn no_response_starts_behind_600_kb_that_a_client_does_not_read() -> Result<()> {
    run_seeds(4, |site, seed| {
        let mut world = World::start(site, seed, &[1000])?;
        let requests = vec![Request::for_file(MEDIUM_FILE)];
        let client = world.add_client_with_buffer(Mode::Sha1, requests, 16 << 10)?;
        (client.is_persistent, client.pipeline_depth) = (true, 10);
        world.run_for(5 * SECOND)?;
        // A second credit ends the assumption that a new client is fast.
        world.clients[0].add_request(Request::for_file(SMALL_FILE));
        world.run_for(20 * SECOND)?;
        ensure!(world.clients[0].is_complete());

        world.clients[0].is_stalled = true;
        world.misses.prefetch_count.set(0);
        for file_index in [MEDIUM_FILE; 2] {
            world.clients[0].add_request(Request::for_file(file_index));
        }
        world.run_for(10 * SECOND)?;
        ensure!(world.misses.prefetch_count.get() == 0);
        Ok(())
    })
}
