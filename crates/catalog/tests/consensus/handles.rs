//! Read barriers that event loops run on their own threads.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::Waker,
    time::Duration,
};

use splitkey_catalog::BarrierHandle;
use tokio::{task::spawn_blocking, time::timeout};

use crate::{
    clients::EventLoop,
    cluster::{Cluster, TIMEOUT, wait_until},
};

/// Origins 0, 1 and 2 have one, two and three handles, whose random pauses make the owner change.
#[tokio::test]
async fn handles_see_every_confirmed_write() {
    const WRITE_COUNT: usize = 100;
    let mut cluster = Cluster::create(3, Some(Duration::from_millis(1))).await;
    cluster.config.barrier_timeout = Duration::from_secs(20);
    cluster.start_origins(0..3).await;
    cluster.bootstrap().await;
    cluster.write_key(0, "0").await;
    let confirmed_key = Arc::new(AtomicUsize::new(0));
    let readers = [0, 1, 1, 2, 2, 2].map(|index| {
        let mut event_loop = EventLoop::new(cluster.get_catalog(index));
        let confirmed_key = Arc::downgrade(&confirmed_key);
        spawn_blocking(move || {
            while let Some(key) = confirmed_key.upgrade().map(|key| key.load(SeqCst)) {
                let state = event_loop.read_state(rand::random_range(1..3)).unwrap();
                assert!(
                    state.is_revoked(&key.to_string()),
                    "origin-{index} lacks {key}"
                );
                std::thread::sleep(Duration::from_micros(1 << rand::random_range(0..16)));
            }
        })
    });
    for key in 1..=WRITE_COUNT {
        cluster.write_key(key % 3, &key.to_string()).await;
        confirmed_key.store(key, SeqCst);
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..20))).await;
    }
    drop(confirmed_key);
    futures::future::try_join_all(readers).await.unwrap();
}

#[tokio::test]
async fn handle_needs_either_peer_and_refuses_without_both() {
    let cluster = Cluster::start_bootstrapped(3).await;
    for blocked_peers in [&[1][..], &[2], &[1, 2]] {
        cluster.block_links([]);
        cluster.wait_until_ready().await;
        cluster.block_links(blocked_peers.iter().map(|peer| (0, *peer)));
        let is_served = async || {
            let mut event_loop = EventLoop::new(cluster.get_catalog(0));
            spawn_blocking(move || event_loop.read_state(1).is_ok())
                .await
                .unwrap()
        };
        match blocked_peers {
            [_] => wait_until("the other peer answers", is_served).await,
            _ => assert!(!is_served().await),
        }
    }
}

#[tokio::test]
async fn stalled_or_dropped_owner_blocks_no_barrier() {
    let cluster = Cluster::start_bootstrapped(3).await;
    for is_dropped in [false, true] {
        let mut handle = BarrierHandle::new(cluster.get_catalog(0).clone(), Waker::noop().clone());
        wait_until("the handle is the owner", async || {
            drop(handle.read_barrier(1));
            handle.run().awaits_replies
        })
        .await;
        let barrier = handle.read_barrier(1);
        if is_dropped {
            drop(handle);
        } else {
            let other_barrier = cluster.get_catalog(0).read_barrier();
            timeout(TIMEOUT, other_barrier).await.unwrap().unwrap();
        }
        timeout(TIMEOUT, barrier).await.unwrap().unwrap();
    }
}
