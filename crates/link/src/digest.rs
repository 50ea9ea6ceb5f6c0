//! Digest mode's messages: the manifest that replaces a response body, and its read token.

use std::time::{Duration, Instant};

use aws_lc_rs::{
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobHash, BlobRef};

use crate::{
    PeerIdentity, Rate, Role,
    rpc::{Limits, Route, Rpc},
};

/// ALPN identifier of HTTP/1.1 with manifests, from a client through an edge to an origin.
pub const MANIFEST_ALPN: &str = "splitkey-manifest/1";
/// ALPN identifier of HTTP/1.1 blob reads, from a client to the edge itself.
pub const BLOB_ALPN: &str = "splitkey-blob/1";
/// Name of the response header whose value `manifest` marks the body as a JSON [`Manifest`].
pub const BODY_HEADER: &str = "splitkey-body";
/// A read must start within this time of its manifest, and may then take any time.
pub const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

const TOKEN_CONTEXT: &[u8] = b"splitkey read token 1\0";

/// An edge lists the blobs that its clients are reading, so that the origin keeps them.
pub struct RenewLeases;

impl Rpc for RenewLeases {
    const ROUTE: Route = Route {
        path: "/edge/leases",
        roles: &[Role::Edge],
        // 1,024 blobs in a request, and 250,000 every 5 s.
        limits: Limits {
            max_request_size: 64 << 10,
            rate: Rate::new(50, 256),
            max_concurrency: 256,
            ..Limits::CONTROL
        },
    };
    type Request = Vec<BlobRef>;
    type Reply = ();
}

/// Describes a response body as the concatenation of `parts`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub hash: BlobHash,
    pub size: u64,
    pub parts: Vec<Part>,
    pub token: String,
    /// SHA-256 of the `SubjectPublicKeyInfo` of the edge that relayed the request.
    #[serde(with = "hex")]
    pub edge_key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Part {
    Range {
        offset: u64,
        length: u64,
    },
    /// A boundary and part headers of `multipart/byteranges`.
    Text {
        text: String,
    },
}

/// Returns the [`Manifest::edge_key`] of a DER-encoded `SubjectPublicKeyInfo`.
pub fn compute_key_fingerprint(public_key: &[u8]) -> [u8; 32] {
    digest(&SHA256, public_key)
        .as_ref()
        .try_into()
        .expect("SHA-256 has 32 bytes")
}

/// Signs tokens with a key that lasts as long as the origin's process. Expiry is counted in the
/// key's age, so that tokens depend on no wall clock.
pub struct TokenSigner {
    key: Ed25519KeyPair,
    created: Instant,
}

impl TokenSigner {
    pub fn generate() -> Self {
        Self {
            key: Ed25519KeyPair::generate().expect("the system random generator works"),
            created: Instant::now(),
        }
    }

    /// Returns a manifest whose token lets its holder read `blob` from `edge`.
    pub fn create_manifest(
        &self,
        edge: &PeerIdentity,
        blob: BlobRef,
        parts: Vec<Part>,
    ) -> Manifest {
        let key = self.get_public_key();
        let expiry = (key.age + TOKEN_LIFETIME).as_secs();
        let signature = self.key.sign(&encode_claims(&edge.name, blob, expiry));
        Manifest {
            hash: blob.hash,
            size: blob.size,
            parts,
            token: hex::encode([&key.id()[..], &expiry.to_be_bytes(), signature.as_ref()].concat()),
            edge_key: compute_key_fingerprint(&edge.public_key),
        }
    }

    pub fn get_public_key(&self) -> TokenKey {
        TokenKey {
            public_key: self
                .key
                .public_key()
                .as_ref()
                .try_into()
                .expect("an Ed25519 key has 32 bytes"),
            age: self.created.elapsed(),
        }
    }
}

pub type TokenKeyId = [u8; 8];

/// What an edge needs to verify one origin's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    pub public_key: [u8; 32],
    pub age: Duration,
}

impl TokenKey {
    pub fn id(&self) -> TokenKeyId {
        std::array::from_fn(|index| self.public_key[index])
    }

    /// Returns whether `token` permits reading `blob` from `edge_name` at the key's current `age`.
    pub fn verify_token(&self, token: &Token, edge_name: &str, blob: BlobRef) -> bool {
        self.age.as_secs() <= token.expiry
            && UnparsedPublicKey::new(&ED25519, &self.public_key)
                .verify(
                    &encode_claims(edge_name, blob, token.expiry),
                    &token.signature,
                )
                .is_ok()
    }
}

/// A parsed token that is not yet verified.
#[derive(Clone, PartialEq, Eq)]
pub struct Token {
    pub key_id: TokenKeyId,
    expiry: u64,
    signature: [u8; 64],
}

impl Token {
    pub fn parse(text: &str) -> Option<Self> {
        let mut bytes = [0; 80];
        hex::decode_to_slice(text, &mut bytes).ok()?;
        let (key_id, rest) = bytes.split_first_chunk()?;
        let (expiry, signature) = rest.split_first_chunk()?;
        Some(Self {
            key_id: *key_id,
            expiry: u64::from_be_bytes(*expiry),
            signature: signature.try_into().ok()?,
        })
    }
}

fn encode_claims(edge_name: &str, blob: BlobRef, expiry: u64) -> Vec<u8> {
    [
        TOKEN_CONTEXT,
        &blob.hash.0,
        &blob.size.to_be_bytes(),
        &expiry.to_be_bytes(),
        edge_name.as_bytes(),
    ]
    .concat()
}
