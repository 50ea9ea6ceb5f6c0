//! Whatever an edge makes of a notice, it is valid only with the signer, the cluster and the challenge that an
//! origin has signed.

use std::{sync::LazyLock, time::Duration};

use splitkey_link::{
    Authority, ClusterId, ClusterIdentity, Credentials, Grant, Role,
    cluster_follower::notice::{Challenge, ClusterNotice},
};

const CHALLENGE: Challenge = [7; 32];
const IDENTITY: ClusterIdentity = ClusterIdentity {
    id: ClusterId(1),
    epoch: 5,
    replacement_epoch: 5,
    is_rehearsal: false,
};

/// The recipient's credential, and the encoded notices of an origin and of an edge.
static FIXTURE: LazyLock<(Credentials, [Vec<u8>; 2])> = LazyLock::new(|| {
    let authority = Authority::generate().unwrap();
    let issue = |role: Role| {
        let lifetime = Duration::from_hours(24 * 365);
        let issued =
            (authority.issue_credential(role, role.as_str(), lifetime, &Grant::None)).unwrap();
        let ca_certificate = authority.get_own_certificate_pem();
        Credentials::from_pem(
            &ca_certificate,
            &issued.certificate_pem,
            &issued.private_key_pem,
        )
        .unwrap()
    };
    let notices = [Role::Origin, Role::Edge].map(|role| {
        postcard::to_vec(&ClusterNotice::sign(IDENTITY, CHALLENGE, &issue(role)).unwrap()).unwrap()
    });
    (issue(Role::Origin), notices)
});

/// Each process has its own keys, so an input is XORed with a notice. Its first byte selects the signer, and
/// its length truncates or extends the notice.
pub fn create_seeds() -> Vec<Vec<u8>> {
    let notices = (0..).zip(&FIXTURE.1);
    Vec::from_iter(notices.map(|(index, notice)| [vec![index], vec![0; notice.len()]].concat()))
}

pub fn check_input(input: &[u8]) {
    let ((recipient, notices), Some((selector, mask))) = (&*FIXTURE, input.split_first()) else {
        return;
    };
    let original = notices[usize::from(selector % 2)]
        .iter()
        .chain(std::iter::repeat(&0));
    let encoding = Vec::from_iter(mask.iter().zip(original).map(|(mask, byte)| mask ^ byte));
    let verified = (postcard::from_bytes_exact::<ClusterNotice>(&encoding).ok())
        .and_then(|notice| Some((notice.verify(recipient).ok()?, notice.challenge)));
    match verified {
        Some(statement) => assert_eq!(statement, (("origin".into(), IDENTITY), CHALLENGE)),
        None => assert_ne!(encoding, notices[0]),
    }
}
