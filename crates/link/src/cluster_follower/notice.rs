//! How a follower proves to a replaced cluster that its replacement exists. Edges are not trusted, so
//! they only carry a statement that an origin of the replacement has signed.

use std::time::Duration;

use anyhow::ensure;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterIdentity, Credentials, Endpoint, Role,
    credentials::NodeSignature,
    rpc::{Client, Error, Limits, Route, Rpc},
};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const SIGNATURE_CONTEXT: &[u8] = b"splitkey cluster notice 1\0";

/// Chosen by the recipient of a notice, so that no edge can keep the notice of an abandoned restore for later.
pub type Challenge = [u8; 32];

/// An origin's statement that it has passed a read barrier in the cluster `identity`, after it got `challenge`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClusterNotice {
    identity: ClusterIdentity,
    pub challenge: Challenge,
    signature: NodeSignature,
}

fn encode_statement(identity: &ClusterIdentity, challenge: &Challenge) -> Vec<u8> {
    let encoding = postcard::to_vec(identity).expect("the type has a postcard encoding");
    [SIGNATURE_CONTEXT, challenge, &encoding].concat()
}

impl ClusterNotice {
    pub fn sign(
        identity: ClusterIdentity,
        challenge: Challenge,
        credentials: &Credentials,
    ) -> anyhow::Result<Self> {
        let signature = credentials.sign_message(&encode_statement(&identity, &challenge))?;
        Ok(Self {
            identity,
            challenge,
            signature,
        })
    }

    /// Returns the name of the origin that has signed, and its cluster.
    pub fn verify(&self, credentials: &Credentials) -> anyhow::Result<(String, ClusterIdentity)> {
        let statement = encode_statement(&self.identity, &self.challenge);
        let signer = credentials.verify_message(&statement, &self.signature)?;
        ensure!(
            signer.role == Role::Origin,
            "the signer {} is no origin",
            signer.name
        );
        Ok((signer.name.to_string(), self.identity))
    }
}

/// Release 0.5.0 lacks it.
pub struct FetchClusterNotice;

impl Rpc for FetchClusterNotice {
    const ROUTE: Route = Route {
        path: "/{role}/cluster-notice",
        roles: &[Role::Edge, Role::Steering],
        limits: Limits::CONTROL,
    };
    type Request = Challenge;
    type Reply = ClusterNotice;
}

/// Without a notice, it only asks for a challenge. The reply has none once the origin has accepted a
/// notice. Release 0.5.0 lacks it.
pub struct ReportReplacement;

impl Rpc for ReportReplacement {
    const ROUTE: Route = Route {
        path: "/{role}/replacement",
        ..FetchClusterNotice::ROUTE
    };
    type Request = Option<ClusterNotice>;
    type Reply = Option<Challenge>;
}

/// Returns whether `target` knows of a replacement, which may be due to the notice from `source`.
pub(super) async fn transfer_notice(client: &Client, source: &Endpoint, target: &Endpoint) -> bool {
    let transfer = async {
        let Some(challenge) = client.invoke(ReportReplacement, target, &None).await? else {
            return Ok::<_, Error>(None);
        };
        let notice = client
            .invoke(FetchClusterNotice, source, &challenge)
            .await?;
        client
            .invoke(ReportReplacement, target, &Some(notice))
            .await
    };
    matches!(
        tokio::time::timeout(TRANSFER_TIMEOUT, transfer).await,
        Ok(Ok(None))
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Grant, cluster_identity::tests::create_checkpoint};

    fn create_credentials(authority: &Authority, role: Role) -> Credentials {
        let issued =
            (authority.issue_credential(role, "node", Duration::from_hours(1), &Grant::None))
                .unwrap();
        let ca_certificate = authority.get_own_certificate_pem();
        Credentials::from_pem(
            &ca_certificate,
            &issued.certificate_pem,
            &issued.private_key_pem,
        )
        .unwrap()
    }

    #[test]
    fn only_an_unchanged_notice_from_an_origin_of_the_same_ca_is_valid() {
        let [authority, other_authority] = [(); 2].map(|()| Authority::generate().unwrap());
        let origin = create_credentials(&authority, Role::Origin);
        let identity = create_checkpoint(1, 5, 5).identity;
        let notice = ClusterNotice::sign(identity, [7; 32], &origin).unwrap();
        assert_eq!(notice.verify(&origin).unwrap(), ("node".into(), identity));

        for signer in [
            create_credentials(&authority, Role::Edge),
            create_credentials(&other_authority, Role::Origin),
        ] {
            let notice = ClusterNotice::sign(identity, [7; 32], &signer).unwrap();
            assert!(notice.verify(&origin).is_err());
        }
        let encoding = postcard::to_vec(&notice).unwrap();
        for index in 0..encoding.len() {
            let mut changed = encoding.clone();
            changed[index] ^= 1;
            if let Ok(notice) = postcard::from_bytes_exact::<ClusterNotice>(&changed) {
                assert!(notice.verify(&origin).is_err(), "byte {index}");
            }
        }
    }
}
