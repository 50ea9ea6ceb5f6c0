//! Spreads blobs to every region before they are published.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use splitkey_admin_api::publishing::PrefetchReport;
use splitkey_link::{Endpoint, fill::PrefetchSegments, fleet::EdgeStatus, rpc};
use splitkey_store::{BlobRef, BlobStore, RendezvousSeed, Segment};
use tokio::time::{Instant, timeout_at};

const SEGMENTS_PER_REQUEST: usize = 256;

/// Asks each segment's owner in each region to fill it, and returns after `timeout` at the latest.
/// `blobs` must be stored, since their sizes are otherwise unverified. They are pinned meanwhile, which
/// permits their fill.
pub async fn prefetch(
    client: &rpc::Client,
    store: &BlobStore,
    edges: Vec<EdgeStatus>,
    mut blobs: Vec<BlobRef>,
    timeout: Duration,
) -> PrefetchReport {
    let deadline = Instant::now() + timeout;
    let store = store.clone();
    let create_plan = move || {
        blobs.sort_unstable();
        blobs.dedup();
        let pins: Vec<_> = blobs.iter().map(|blob| store.pin(*blob)).collect();
        let segments: Vec<_> = blobs.into_iter().flat_map(Segment::list).collect();
        (pins, assign_segments(&edges, &segments), segments)
    };
    let Ok((_pins, assignments, segments)) = tokio::task::spawn_blocking(create_plan).await else {
        return PrefetchReport::default();
    };
    let segments = &segments;
    let cached_counts = join_all(assignments.iter().map(|(endpoint, indexes)| async move {
        let mut cached_count = 0;
        for indexes in indexes.chunks(SEGMENTS_PER_REQUEST) {
            let batch: Vec<_> = indexes
                .iter()
                .map(|index| segments[*index as usize])
                .collect();
            let call = client.invoke(PrefetchSegments, endpoint, &batch);
            let Ok(Ok(count)) = timeout_at(deadline, call).await else {
                break;
            };
            cached_count += count.min(batch.len() as u64);
        }
        cached_count
    }));
    PrefetchReport {
        cached_segment_count: cached_counts.await.into_iter().sum(),
        requested_segment_count: assignments
            .iter()
            .map(|(_, indexes)| indexes.len() as u64)
            .sum(),
    }
}

/// Returns each serving edge with the indexes of the segments that it owns in its region.
fn assign_segments(edges: &[EdgeStatus], segments: &[Segment]) -> Vec<(Endpoint, Vec<u32>)> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for edge in edges
        .iter()
        .filter(|edge| edge.is_live && !edge.load.is_draining)
    {
        regions.entry(&edge.region).or_default().push((
            RendezvousSeed::from_name(&edge.name),
            edge,
            Vec::new(),
        ));
    }
    for (index, segment_id) in segments.iter().map(Segment::compute_id).enumerate() {
        for members in regions.values_mut() {
            let owner = members
                .iter_mut()
                .max_by_key(|(seed, ..)| seed.compute_score(segment_id));
            owner.expect("a region has an edge").2.push(index as u32);
        }
    }
    let members = regions.into_values().flatten();
    members
        .map(|(_, edge, indexes)| {
            (
                Endpoint {
                    name: edge.name.clone(),
                    address: edge.link_address.clone(),
                },
                indexes,
            )
        })
        .collect()
}
