use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    os::unix::fs::PermissionsExt,
    process::Command,
};

use anyhow::Result;
use hickory_resolver::proto::{
    op::{Message, OpCode, ResponseCode},
    rr::{
        Name, RData, Record, RecordType,
        rdata::{CAA, CNAME},
    },
};
use splitkey_harness::{Cluster, RunCommand};

use crate::{assert_contains, assert_failure, create_command};

const RESTRICTED: &str = "ca.test; accounturi=https://ca.test/1; validationmethods=dns-01";

/// Owner, then `CNAME` or a CAA tag, then the value.
#[rustfmt::skip]
const RECORDS: &[(&str, &str, &str)] = &[
    ("safe.test.", "issue", RESTRICTED),
    ("safe.test.", "issuewild", "ca.test"),
    ("spaced.test.", "ISSUE", "ca.test ; accounturi = https://ca.test/1 ; validationmethods = dns-01"),
    ("forbidden.test.", "issue", ";"),
    ("any-account.test.", "issue", "ca.test; validationmethods=dns-01"),
    ("any-method.test.", "issue", "ca.test; accounturi=https://ca.test/1"),
    ("http.test.", "issue", "ca.test; accounturi=https://ca.test/1; validationmethods=dns-01,http-01"),
    ("two-issuers.test.", "issue", RESTRICTED),
    ("two-issuers.test.", "issue", "other.test"),
    ("shadowed.safe.test.", "iodef", "mailto:security@safe.test"),
    ("alias.safe.test.", "CNAME", "site.operator.test."),
    ("site.operator.test.", "issue", RESTRICTED),
    ("indirect.safe.test.", "CNAME", "alias.safe.test."),
    ("loop.safe.test.", "CNAME", "loop.safe.test."),
];

/// Answers from [`RECORDS`] until the test's process exits.
fn start_resolver() -> Result<SocketAddr> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    let address = socket.local_addr()?;
    std::thread::spawn(move || -> Result<()> {
        loop {
            let mut buffer = [0; 1500];
            let (length, client) = socket.recv_from(&mut buffer)?;
            socket.send_to(
                &answer_query(Message::from_vec(&buffer[..length])?)?.to_vec()?,
                client,
            )?;
        }
    });
    Ok(address)
}

fn answer_query(request: Message) -> Result<Message> {
    let query = &request.queries[0];
    let name = query.name().to_ascii();
    let mut response = Message::response(request.id, OpCode::Query);
    response.metadata.recursion_available = true;
    response.add_query(query.clone());
    if name == "broken.safe.test." {
        response.metadata.response_code = ResponseCode::ServFail;
    }
    for &(_, tag, value) in RECORDS.iter().filter(|record| record.0 == name) {
        let data = match tag {
            "CNAME" => RData::CNAME(CNAME(Name::from_ascii(value)?)),
            _ if query.query_type() != RecordType::CAA => continue,
            _ => {
                let mut caa = CAA::new_issue(false, None, Vec::new());
                (caa.tag, caa.value) = (tag.into(), value.into());
                RData::CAA(caa)
            }
        };
        response.add_answer(Record::from_rdata(query.name().clone(), 60, data));
    }
    Ok(response)
}

fn create_doctor_command(cluster: &Cluster, arguments: &str) -> Result<Command> {
    let arguments = format!(
        "doctor --resolver {} --config {arguments}",
        start_resolver()?
    );
    create_command(&cluster.state_directory, &arguments)
}

#[test]
fn caa_check_fails_whenever_an_edge_could_obtain_a_certificate() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let create_check =
        |arguments| create_doctor_command(&cluster, &format!("admin.toml --hostname {arguments}"));
    for arguments in [
        "safe.test",
        "inherits.from.safe.test",
        "spaced.test",
        "forbidden.test",
        "alias.safe.test --own-zone operator.test",
    ] {
        assert_contains(&create_check(arguments)?.run_checked()?, &["ok    CAA of"]);
    }
    assert_contains(
        &create_check("*.safe.test")?.run_checked()?,
        &["WARN  CAA of"],
    );
    for (arguments, expected_text) in [
        (
            "absent.test",
            "absent.test. IN CAA 0 issue \"letsencrypt.org; accounturi=",
        ),
        ("any-account.test", "has no accounturi"),
        ("any-method.test", "does not limit validationmethods"),
        ("http.test", "does not limit validationmethods"),
        ("two-issuers.test", "\"other.test\" has no accounturi"),
        ("shadowed.safe.test", "no CAA record has the tag `issue`"),
        ("alias.safe.test", "is a CNAME for site.operator.test."),
        (
            "under.alias.safe.test",
            "is a CNAME for site.operator.test.",
        ),
        (
            "indirect.safe.test --own-zone safe.test",
            "is a CNAME for site.operator.test.",
        ),
        ("loop.safe.test --own-zone safe.test", "CNAME records"),
        ("broken.safe.test", "query for broken.safe.test. failed"),
    ] {
        assert_failure(
            &mut create_check(arguments)?,
            &["FAIL  CAA of", expected_text],
        )?;
    }
    Ok(())
}

#[test]
fn certificates_limits_reachability_and_quorum_are_checked() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let configs = ["admin.toml", "origin-0/origin.toml", "edge-0/edge.toml"];
    for config in configs {
        assert_contains(
            &create_doctor_command(&cluster, config)?.run_checked()?,
            &["No check failed"],
        );
    }

    let mut limited_doctor = Command::new("prlimit");
    limited_doctor
        .arg("--nofile=1024")
        .arg(&cluster.binary)
        .args(["doctor", "--config"])
        .arg(&cluster.edges[0].config);
    assert_failure(
        &mut limited_doctor,
        &["FAIL  open files: the hard limit is 1024"],
    )?;

    let site = cluster.state_directory.join("site");
    let mut parameters = rcgen::CertificateParams::new(["absent.test".into()])?;
    parameters.not_after = rcgen::date_time_ymd(2020, 1, 1);
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(site.join("ecdsa.key"))?)?;
    fs::write(site.join("ecdsa.pem"), parameters.self_signed(&key)?.pem())?;
    fs::set_permissions(site.join("rsa.key"), fs::Permissions::from_mode(0o644))?;
    assert_failure(
        &mut create_doctor_command(&cluster, configs[1])?,
        &[
            "FAIL  ECDSA certificate for absent.test on disk: expired at 2020-01-01",
            "WARN  RSA certificate for absent.test on disk: missing",
            "FAIL  CAA of absent.test",
            "rsa.key: other users have access",
        ],
    )?;

    cluster.origins[1].kill()?;
    cluster.origins[2].kill()?;
    for config in configs {
        assert_failure(
            &mut create_doctor_command(&cluster, config)?,
            &["FAIL  origin-0", "FAIL  origin-1", "Connection refused"],
        )?;
    }
    Ok(())
}
