//! A snapshot that loads can be queried, and its saved copy loads to the same state.

use splitkey_catalog::catch_read_error;
use splitkey_catalog::state::{
    CatalogPath, CatalogState, Change, Command, Content, FormatVersion, PublicationId,
};
use splitkey_store::BlobRef;

const PATHS: [&str; 4] = ["pool/a_1+b~rc1.deb", "pool/<b>", "replaced", "latest"];

/// Returns a state with two generations and a publication in progress.
pub fn create_state() -> CatalogState {
    let mut state = CatalogState::default();
    let create_file = |byte| Content::File(BlobRef::from_content(&[byte; 1000]));
    for version in 0..3 {
        let (base_generation, time) = (state.generation(), 1_700_000_000);
        let id = PublicationId {
            base_generation,
            nonce: 0,
        };
        let contents = [
            create_file(0),
            create_file(0),
            create_file(version),
            Content::Symlink(b"pool"[..].into()),
        ];
        let changes = PATHS
            .iter()
            .zip(contents)
            .map(|(path, content)| Change::Put(CatalogPath::parse(path).unwrap(), content.into()));
        let commands = [
            Command::Begin { id, time },
            Command::Stage {
                id,
                batch_index: 0,
                changes: changes.collect(),
            },
            Command::Commit {
                id,
                batch_count: 1,
                durability_epoch: state.get_durability_epoch(),
                time,
                description: String::new(),
            },
        ];
        for command in commands.into_iter().take(if version < 2 { 3 } else { 2 }) {
            state.apply(command).unwrap();
        }
    }
    state
}

fn encode_state(state: &CatalogState) -> Vec<u8> {
    let mut snapshot = Vec::new();
    state.write_snapshot(&mut snapshot).unwrap();
    snapshot
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (earlier, mut latest) = (create_state(), create_state());
    (latest.apply(Command::RaiseFormat(FormatVersion::LATEST))).unwrap();
    assert_eq!(latest.get_format_version(), FormatVersion::LATEST);
    vec![encode_state(&earlier), encode_state(&latest)]
}

pub fn check_input(input: &[u8]) {
    if let Ok(state) = CatalogState::read_snapshot(input) {
        // A page is decoded at its first use.
        let _ = catch_read_error(|| PATHS.map(|path| state.has_held_other_content(path)));
        if state.write_snapshot(std::io::sink()).is_err() {
            return;
        }
        let reload =
            |snapshot: &[u8]| encode_state(&CatalogState::read_snapshot(snapshot).unwrap());
        let snapshot = reload(&encode_state(&state));
        assert_eq!(reload(&snapshot), snapshot);
    }
}
