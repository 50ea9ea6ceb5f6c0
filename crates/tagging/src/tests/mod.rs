mod handle;
mod scheduler;

use splitkey_crypto::MasterSecret;
use splitkey_record::{MacAlgorithm, RecordTagger, derive_server_keys};

/// Equal seeds give equal keys, so a second tagger can check the first one's output.
pub fn create_tagger(seed: u64) -> RecordTagger {
    let algorithm = [MacAlgorithm::Sha1, MacAlgorithm::Sha256][seed as usize % 2];
    let random = [seed.to_be_bytes(); 4];
    let random = random.as_flattened().try_into().unwrap();
    derive_server_keys(MasterSecret::new(&[1; 48]), random, random, algorithm).0
}
