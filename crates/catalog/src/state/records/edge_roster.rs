//! What the site records about each edge: its join token, whether it has ever connected, and how DNS
//! uses it.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use splitkey_link::{Placement, join::SecretHash};

use crate::state::{CatalogState, Outcome, Rejection};

pub const DEFAULT_EDGE_WEIGHT: u16 = 100;
pub const EDGE_WEIGHT_RANGE: RangeInclusive<u16> = 1..=10_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EdgeRoster {
    /// Increases with each command, so that a reader can prefer the origin that is furthest.
    pub version: u64,
    pub edges: BTreeMap<String, EdgeRecord>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct EdgeRecord {
    pub has_connected: bool,
    /// Whether any of its tokens has been used.
    pub has_joined: bool,
    pub is_drained: bool,
    pub weight: u16,
    /// The latest. Each replaces the one before, whose token then fails.
    pub invitation: Option<Invitation>,
}

impl Default for EdgeRecord {
    fn default() -> Self {
        Self {
            has_connected: false,
            has_joined: false,
            is_drained: false,
            weight: DEFAULT_EDGE_WEIGHT,
            invitation: None,
        }
    }
}

/// The certificate to which a join token entitles one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    pub secret_hash: SecretHash,
    /// The revocation key of the credential that issued the token, which ends with it.
    pub author: String,
    /// The hash of that credential's CA. No other CA redeems the token.
    pub authority_hash: [u8; 32],
    pub placement: Placement,
    pub certificate_lifetime: Duration,
    /// In seconds since the Unix epoch. Origins check it before they propose a claim.
    pub expires_at: u64,
    /// The DER `SubjectPublicKeyInfo` that has used the token.
    pub claimed_key: Option<Vec<u8>>,
}

impl Invitation {
    pub fn get_expiry_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.expires_at)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterCommand {
    RecordConnections(Vec<String>),
    SetDrained(String, bool),
    SetWeight(String, u16),
    Invite(String, Invitation),
    /// Binds a join token to a key. It fails for any other key from then on.
    Claim {
        edge: String,
        secret_hash: SecretHash,
        public_key: Vec<u8>,
    },
}

impl CatalogState {
    /// Includes revoked edges.
    pub fn get_edge_roster(&self) -> &EdgeRoster {
        &self.records.edge_roster
    }

    pub fn find_edge_record(&self, edge: &str) -> Option<&EdgeRecord> {
        self.get_edge_roster().edges.get(edge)
    }

    pub fn find_invitation(&self, edge: &str, secret_hash: &SecretHash) -> Option<&Invitation> {
        let invitation = self.find_edge_record(edge)?.invitation.as_ref()?;
        (invitation.secret_hash == *secret_hash).then_some(invitation)
    }

    /// Returns the invitation of `edge`, if the token with `secret_hash` may certify `public_key`.
    pub fn check_claim(
        &self,
        edge: &str,
        secret_hash: &SecretHash,
        public_key: &[u8],
    ) -> Result<&Invitation, Rejection> {
        let cause = match self.find_invitation(edge, secret_hash) {
            None => "a newer token has replaced this one",
            Some(_) if self.is_revoked(edge) => "the edge is revoked",
            Some(invitation) if self.is_revoked(&invitation.author) => {
                "the credential that issued the token is revoked"
            }
            Some(Invitation {
                claimed_key: Some(key),
                ..
            }) if key != public_key => "the token has been used with another key",
            Some(invitation) => return Ok(invitation),
        };
        Err(Rejection::Refused(cause.into()))
    }

    /// Returns the edges whose tokens are unused, and expire after the Unix time `time`.
    pub fn list_invited_edges(&self, time: u64) -> Vec<String> {
        let is_usable = |own: &Invitation| own.claimed_key.is_none() && own.expires_at > time;
        (self.get_edge_roster().edges.iter())
            .filter(|(_, record)| record.invitation.as_ref().is_some_and(is_usable))
            .map(|(edge, _)| edge.clone())
            .collect()
    }

    /// A lost history may have used or replaced any token. Its invitation stays, so that a repeated
    /// `Invite` cannot renew it.
    pub(in crate::state) fn expire_unused_tokens(&mut self) {
        for edge in self.list_invited_edges(0) {
            if let Some(invitation) = &mut self.modify_edge_record(edge).invitation {
                invitation.expires_at = 0;
            }
        }
    }

    pub(super) fn apply_roster_command(&mut self, command: RosterCommand) -> Outcome {
        match command {
            RosterCommand::RecordConnections(edges) => {
                for edge in edges {
                    self.modify_edge_record(edge).has_connected = true;
                }
            }
            RosterCommand::SetDrained(edge, is_drained) => {
                self.modify_edge_record(edge).is_drained = is_drained
            }
            RosterCommand::SetWeight(edge, weight) => self.modify_edge_record(edge).weight = weight,
            RosterCommand::Invite(edge, invitation) => {
                // A repetition must not release a token that has been claimed.
                if (self.find_invitation(&edge, &invitation.secret_hash)).is_none() {
                    self.modify_edge_record(edge).invitation = Some(invitation);
                }
            }
            RosterCommand::Claim {
                edge,
                secret_hash,
                public_key,
            } => {
                let mut invitation = self.check_claim(&edge, &secret_hash, &public_key)?.clone();
                invitation.claimed_key = Some(public_key);
                let record = self.modify_edge_record(edge);
                (record.invitation, record.has_joined) = (Some(invitation), true);
            }
        }
        Ok(self.generation)
    }

    fn modify_edge_record(&mut self, edge: String) -> &mut EdgeRecord {
        let roster = Arc::make_mut(&mut self.records.edge_roster);
        roster.version += 1;
        roster.edges.entry(edge).or_default()
    }
}
