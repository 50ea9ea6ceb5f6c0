//! Computes the key agreements of queued handshakes in batches (journal/handshake-kernels.md).

use splitkey_tls::{Handshake, get_agreement_batch_size};

use super::Engine;

/// Bounds what one engine adds to a call to about 0.1 ms.
const MAX_AGREEMENT_COUNT: usize = 32;

impl Engine {
    /// The handshakes of all `engines` share the batches. Each keeps its position in its link's queue.
    pub(in crate::relay) fn prepare_agreements<'a>(
        engines: impl IntoIterator<Item = &'a mut Self>,
    ) {
        let engines = engines
            .into_iter()
            .filter(|engine| !engine.next_agreements.is_empty());
        if get_agreement_batch_size() == 1 {
            return engines.for_each(|engine| engine.next_agreements.clear());
        }
        let (mut engines, mut batch) = (Vec::from_iter(engines), Vec::new());
        for (engine_index, engine) in engines.iter_mut().enumerate() {
            // The latest are at the front of their queues.
            let start = (engine.next_agreements.len()).saturating_sub(MAX_AGREEMENT_COUNT);
            batch.extend(engine.next_agreements.drain(start..).filter_map(|key| {
                Some((
                    engine_index,
                    key,
                    engine.connections.get_mut(key)?.1.detach_handshake()?,
                ))
            }));
        }
        if batch.is_empty() {
            return;
        }
        Handshake::prepare_batch(
            (batch.iter_mut()).map(|(.., detached)| (&mut detached.handshake, &detached.input[..])),
        );
        for (engine_index, key, detached) in batch {
            engines[engine_index].connections[key]
                .1
                .restore_handshake(detached);
        }
    }
}
