//! A manifest survives encoding, and only the token that was signed verifies, for its own blob.

use std::{sync::LazyLock, time::SystemTime};

use splitkey_link::{
    PeerIdentity, Role,
    digest::{Manifest, Part, Token, TokenKey, TokenSigner},
};
use splitkey_store::BlobRef;

static SIGNED: LazyLock<(Manifest, TokenKey)> = LazyLock::new(|| {
    let edge = PeerIdentity {
        grant: Default::default(),
        issuer: None,
        expected_cluster: Default::default(),
        role: Role::Edge,
        name: "edge".into(),
        public_key: [].into(),
        not_before: SystemTime::UNIX_EPOCH,
        not_after: SystemTime::UNIX_EPOCH,
    };
    let parts = vec![
        Part::Text {
            text: "--boundary\r\n".into(),
        },
        Part::Range {
            offset: 1,
            length: 2,
        },
    ];
    let signer = TokenSigner::generate();
    (
        signer.create_manifest(&edge, BlobRef::from_content(b"body"), parts),
        signer.get_public_key(),
    )
});

pub fn create_seeds() -> Vec<Vec<u8>> {
    vec![serde_json::to_vec(&SIGNED.0).unwrap()]
}

pub fn check_input(input: &[u8]) {
    let Ok(manifest) = serde_json::from_slice::<Manifest>(input) else {
        return;
    };
    assert_eq!(
        manifest,
        serde_json::from_slice(&serde_json::to_vec(&manifest).unwrap()).unwrap()
    );
    let (signed, key) = &*SIGNED;
    if let Some(token) = Token::parse(&manifest.token).filter(|token| token.key_id == key.id()) {
        let Manifest { hash, size, .. } = manifest;
        let is_signed = (hash, size) == (signed.hash, signed.size)
            && manifest.token.eq_ignore_ascii_case(&signed.token);
        assert_eq!(
            key.verify_token(&token, "edge", BlobRef { hash, size }),
            is_signed
        );
    }
}
