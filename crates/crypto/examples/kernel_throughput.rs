//! Prints the throughput of every backend on one core, in GB per CPU-second: median (range) of 9 alternating runs.
//!
//! Usage: `cargo run --release -p splitkey-crypto --example kernel_throughput [FILTER]`

use std::hint::black_box;

use rustix::time::{ClockId, clock_gettime};
use splitkey_crypto::{
    Backend, CHUNK_LENGTH, CbcJob, CbcKey, ChunkSigner, HmacJob, HmacKey, MacAlgorithm, Tag,
    encrypt_batch, sign_batch, sign_chunk,
};

type Chunk = [u8; CHUNK_LENGTH];
/// Processes a part of a chunk and returns the number of bytes that it signed or encrypted.
type Operation = Box<dyn FnMut(&Chunk) -> usize>;

/// Record count and record length.
const BATCH_SHAPES: [(usize, usize); 10] = [
    (1, 256),
    (16, 256),
    (1, 16_384),
    (2, 16_384),
    (3, 16_384),
    (4, 16_384),
    (5, 16_384),
    (6, 16_384),
    (8, 16_384),
    (16, 16_384),
];

fn create_chunk_operation(key: HmacKey, signer_count: usize) -> Operation {
    let mut outputs = vec![vec![0; 16 * key.algorithm().tag_length()]; signer_count];
    Box::new(move |chunk| {
        let mut signers: Vec<_> = outputs
            .iter_mut()
            .map(|tags| ChunkSigner {
                key: &key,
                first_sequence: 1,
                tags,
            })
            .collect();
        sign_chunk(chunk, [0; 5], &mut signers);
        signer_count * CHUNK_LENGTH
    })
}

fn create_batch_operation(key: HmacKey, count: usize, length: usize) -> Operation {
    let mut tags = vec![Tag::default(); count];
    Box::new(move |chunk| {
        let jobs: Vec<_> = chunk
            .chunks(length)
            .take(count)
            .map(|body| HmacJob {
                key: &key,
                header: [0; 13],
                body,
            })
            .collect();
        sign_batch(&jobs, black_box(&mut tags));
        count * length
    })
}

/// Signs `response_count` responses of a head and a body of 1 to 256 KiB, with a median of 30 kB.
fn create_response_operation(key: HmacKey, response_count: usize) -> Operation {
    let mut quantile = 0.5f64;
    let mut tags = Vec::new();
    Box::new(move |chunk| {
        let (mut bodies, mut offset) = (Vec::new(), 0);
        for _ in 0..response_count {
            quantile = (quantile + 0.618_033_988_749_895).fract();
            let length = (30e3 * (quantile / (1.0 - quantile)).powf(0.8)) as usize;
            let length = length.clamp(1024, CHUNK_LENGTH).next_multiple_of(16);
            offset *= usize::from(offset + length <= CHUNK_LENGTH);
            bodies.push(&chunk[..350]);
            bodies.extend(chunk[offset..][..length].chunks(16_384));
            offset += length;
        }
        let jobs = Vec::from_iter(bodies.iter().map(|body| HmacJob {
            key: &key,
            header: [0; 13],
            body,
        }));
        tags.resize(jobs.len(), Tag::default());
        sign_batch(&jobs, black_box(&mut tags));
        bodies.iter().map(|body| body.len()).sum()
    })
}

fn create_cbc_operation(key: CbcKey, count: usize, length: usize) -> Operation {
    let wire_length = 21 + length + 32;
    let mut wire = vec![0; count * wire_length];
    Box::new(move |chunk| {
        let records = chunk
            .chunks(length)
            .zip(black_box(&mut wire).chunks_mut(wire_length));
        encrypt_batch(records.map(|(body, wire)| CbcJob {
            key: &key,
            iv: [0; 16],
            body,
            tail: [0; 48],
            output: &mut wire[21..],
        }));
        count * length
    })
}

fn list_operations() -> Vec<(String, Operation)> {
    let mut operations = Vec::new();
    for backend in Backend::list_supported() {
        for algorithm in [MacAlgorithm::Sha1, MacAlgorithm::Sha256] {
            let create_key = || HmacKey::with_backend(backend, algorithm, &[1; 20]);
            for (count, length) in BATCH_SHAPES {
                let name = format!("{backend:?} {algorithm:?} batch {count}x{length}");
                operations.push((name, create_batch_operation(create_key(), count, length)));
            }
            for count in [1, 2, 4, 10] {
                let name = format!("{backend:?} {algorithm:?} {count} responses");
                operations.push((name, create_response_operation(create_key(), count)));
            }
            for count in [1, 2, 3, 4, 8, 16, 48] {
                let name = format!("{backend:?} {algorithm:?} chunk, {count} signers");
                operations.push((name, create_chunk_operation(create_key(), count)));
            }
        }
        for (count, length) in BATCH_SHAPES {
            let key = CbcKey::with_backend(backend, &[1; 16]);
            operations.push((
                format!("{backend:?} CBC {count}x{length}"),
                create_cbc_operation(key, count, length),
            ));
        }
    }
    operations
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn measure_throughput<'a>(
    operation: &mut Operation,
    chunks: &mut impl Iterator<Item = &'a Chunk>,
) -> f64 {
    let start = get_cpu_seconds();
    let mut byte_count = 0;
    while get_cpu_seconds() - start < 0.02 {
        byte_count += chunks.take(16).map(&mut *operation).sum::<usize>();
    }
    byte_count as f64 / (get_cpu_seconds() - start) / 1e9
}

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let mut operations = list_operations();
    operations.retain(|(name, _)| name.contains(&filter));
    let content = vec![7u8; 512 << 20];
    let chunks = content[content.as_ptr().align_offset(4096)..].as_chunks().0;
    let mut sources = [chunks[..1].iter().cycle(), chunks.iter().cycle()];
    let mut samples = vec![[[0.0; 9]; 2]; operations.len()];
    for run in 0..9 {
        for ((_, operation), samples) in operations.iter_mut().zip(&mut samples) {
            for (source, samples) in sources.iter_mut().zip(samples) {
                samples[run] = measure_throughput(operation, source);
            }
        }
    }
    println!("{:46}{:22}streaming", "", "cached");
    for ((name, _), samples) in operations.iter().zip(samples) {
        let [cached, streaming] = samples.map(|mut samples| {
            samples.sort_by(f64::total_cmp);
            format!("{:.2} ({:.2}-{:.2})", samples[4], samples[0], samples[8])
        });
        println!("{name:46}{cached:22}{streaming}");
    }
}
