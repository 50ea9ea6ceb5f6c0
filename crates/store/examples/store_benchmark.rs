//! Times the blob store and the stream decoder on one thread, in `TMPDIR`.
//!
//! Usage: cargo run --release --example store_benchmark -- [IMAGE_MIB] [SMALL_BLOB_COUNT]

use std::{error::Error, hint::black_box, io::Write, time::Instant};

use bytes::Bytes;
use splitkey_store::{
    BlobRef, BlobStore,
    stream::{Decoder, get_encoded_size},
};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn print_rate(label: &str, amount: f64, run: impl FnOnce() -> Result) -> Result {
    let started_at = Instant::now();
    run()?;
    println!(
        "{label}: {:.2}",
        amount / started_at.elapsed().as_secs_f64()
    );
    Ok(())
}

fn main() -> Result {
    let parse_argument = |index, default| {
        std::env::args()
            .nth(index)
            .map_or(Ok(default), |text| text.parse::<usize>())
    };
    let directory = tempfile::tempdir()?;
    let store = BlobStore::open(directory.path())?;
    let blob = store.insert(&vec![7; parse_argument(1, 1024)? << 20])?;
    let gigabytes = blob.size as f64 / 1e9;
    println!("stream of 1 byte: {} bytes", get_encoded_size(blob, 0..1));
    let chunks = store
        .encode_range(blob, 0..blob.size)
        .collect::<std::result::Result<Vec<_>, _>>()?;
    let encoded = Bytes::from(chunks.concat());
    for size in [64 << 10, 256 << 10, 1 << 20] {
        let mut buffer = vec![0; size];
        print_rate(
            &format!("read_verified, {size} bytes, GB/s"),
            gigabytes,
            || {
                Ok((0..blob.size)
                    .step_by(size)
                    .try_for_each(|offset| store.read_verified(blob, offset, &mut buffer))?)
            },
        )?;
        print_rate(
            &format!("decode, inputs of {} bytes, GB/s", size / 4),
            gigabytes,
            || {
                let mut decoder = Decoder::new(blob, 0..blob.size);
                for mut input in encoded
                    .chunks(size / 4)
                    .map(|chunk| encoded.slice_ref(chunk))
                {
                    while black_box(decoder.decode(&mut input)?).is_some() {}
                }
                Ok(())
            },
        )?;
    }
    let mut contents = (0u64..).map(u64::to_le_bytes);
    for (batch_size, blob_count) in [(1, 100), (100, 1000), (10_000, parse_argument(2, 100_000)?)] {
        let batch_count = blob_count / batch_size;
        print_rate(
            &format!("commit, batches of {batch_size}, blobs/s"),
            (batch_count * batch_size) as f64,
            || {
                for _ in 0..batch_count {
                    let batch = contents.by_ref().take(batch_size).map(|content| {
                        let mut writer = store.create_writer(BlobRef::from_content(&content))?;
                        writer.write_all(&content)?;
                        writer.finish()
                    });
                    store.commit(batch.collect::<std::io::Result<_>>()?)?;
                }
                Ok(())
            },
        )?;
    }
    Ok(())
}
