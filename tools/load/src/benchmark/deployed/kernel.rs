//! Measures the HMAC kernel, which is the roofline of unshared tagging on this machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use splitkey_crypto::{CHUNK_LENGTH, ChunkSigner, HmacKey, MacAlgorithm, sign_chunk};

/// Returns the bytes per CPU-second at which this thread tags cached content for one connection.
pub fn measure_hmac_rate(algorithm: MacAlgorithm) -> f64 {
    const ITERATION_COUNT: usize = 1024;
    let read_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (key, content) = (HmacKey::new(algorithm, &[1; 20]), vec![7; CHUNK_LENGTH]);
    let mut tags = vec![0; 16 * algorithm.tag_length()];
    let start_time = read_cpu_time();
    for _ in 0..ITERATION_COUNT {
        let signer = ChunkSigner {
            key: &key,
            first_sequence: 1,
            tags: std::hint::black_box(&mut tags),
        };
        sign_chunk(&content.as_chunks().0[0], [0; 5], &mut [signer]);
    }
    (ITERATION_COUNT * CHUNK_LENGTH) as f64 / (read_cpu_time() - start_time).as_secs_f64()
}
