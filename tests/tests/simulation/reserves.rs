//! Downloads that stall or abort after their origin has tagged far ahead.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use splitkey_harness::Mode;
use splitkey_origin::admission::AdmissionConfig;
use splitkey_tagging::TaggingConfig;

use crate::{SECOND, client::Request, site::Site, world::World};

const MIB: usize = 1 << 20;
const IMAGE_SIZE: usize = 96 * MIB;
const CLIENT_COUNT: usize = 12;
/// The content whose tags fill `admission.outage_reserve_memory`.
const BUDGET_LENGTH: usize = 1024 * MIB;
/// What a client below has had tagged without a grant from the budget.
const UNRESERVED_LENGTH: usize = 24 * MIB;
/// With HMAC-SHA256.
const CONTENT_PER_TAG_BYTE: usize = 512;

/// Has each new client read 3 MiB of the image in 6 s, which earns it a reserve of the whole image, and
/// then stall. Returns the length that the origin tagged for them.
fn start_downloads(world: &mut World, address: Ipv4Addr, client_count: usize) -> Result<usize> {
    let (first_index, sent_length) = (world.clients.len(), world.origins[0].sent_length);
    for _ in 0..client_count {
        let request = Request {
            range: 0..IMAGE_SIZE,
            ..Request::for_file(0)
        };
        let client = world.connect_client(address, Mode::Sha256, vec![request], 100_000)?;
        client.max_rate = 650e3;
    }
    world.run_for(6 * SECOND)?;
    for client in &mut world.clients[first_index..] {
        ensure!(client.received_length >= 3 * MIB);
        client.is_stalled = true;
    }
    world.run_for(2 * SECOND)?;
    Ok((world.origins[0].sent_length - sent_length) * CONTENT_PER_TAG_BYTE)
}

#[test]
fn stalled_and_aborted_downloads_get_only_their_share_of_outage_reserves() -> Result<()> {
    // Only the bytes that a client has read limit its reserve, not its rate.
    let tagging = TaggingConfig {
        outage_reserve: 3600 * SECOND,
        ..TaggingConfig::default()
    };
    let admission = AdmissionConfig {
        outage_reserve_memory: "2 MiB".parse().unwrap(),
        ..AdmissionConfig::default()
    };
    let site = Site::create(tagging, &[IMAGE_SIZE])?;
    let mut world = World::start_with_admission(&site, 0, vec![admission], Default::default())?;
    let mut flood_length = 0;
    // Each round but the last aborts. Without a budget, each has over 1 GiB tagged.
    for _ in 0..3 {
        world.clients.iter().for_each(|client| client.close());
        flood_length += start_downloads(&mut world, Ipv4Addr::new(192, 0, 2, 1), CLIENT_COUNT)?;
    }
    println!("the origin tagged {} MiB", flood_length / MIB);
    let max_length = BUDGET_LENGTH + 3 * CLIENT_COUNT * UNRESERVED_LENGTH;
    ensure!((BUDGET_LENGTH..max_length).contains(&flood_length));

    // A client of another prefix gets a reserve from what the flood must leave.
    let other_length = start_downloads(&mut world, Ipv4Addr::LOCALHOST, 1)?;
    ensure!(other_length > 2 * UNRESERVED_LENGTH);
    Ok(())
}

#[test]
fn aborts_from_many_prefixes_slow_the_growth_of_their_own_later_reserves() -> Result<()> {
    let tagging = TaggingConfig {
        outage_reserve: 3600 * SECOND,
        ..TaggingConfig::default()
    };
    let site = Site::create(tagging, &[IMAGE_SIZE])?;
    let mut world = World::start(&site, 0, &[1000])?;
    let mut tagged_lengths = Vec::new();
    // The last download is the first prefix's second.
    for index in 0..=20 {
        let address = Ipv4Addr::new(198, 18, index % 20, 1);
        tagged_lengths.push(start_downloads(&mut world, address, 1)?);
        world.clients[usize::from(index)].close();
        world.run_for(SECOND)?;
    }
    // The base budget covers the first aborts.
    ensure!(tagged_lengths[5] > 60 * MIB, "{tagged_lengths:?}");
    ensure!(
        tagged_lengths[20] < tagged_lengths[5] / 2 && tagged_lengths[19] > tagged_lengths[5] / 2,
        "{tagged_lengths:?}"
    );
    Ok(())
}
