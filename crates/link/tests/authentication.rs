//! Roles, names and tokens, over real sockets where they apply.

use std::time::Duration;

use anyhow::Result;
use axum::{Extension, routing::post};
use http::StatusCode;
use splitkey_link::{
    Authority, Credentials, Endpoint, NodeListener, PeerIdentity, Protocol, Role,
    digest::{TOKEN_LIFETIME, Token, TokenKey, TokenSigner},
    rpc::{self, Limits, Postcard, Route, Routes},
};
use splitkey_store::BlobRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn issue_credentials(authority: &Authority, role: Role, name: &str) -> Result<Credentials> {
    authority.issue_parsed_credentials(role, name, Duration::from_hours(1))
}

/// The server answers each request with the caller's name, and each stream with one byte.
fn start_server(credentials: Credentials) -> Result<Endpoint> {
    let name = credentials.identity().name.to_string();
    let listener = NodeListener::bind(([127, 0, 0, 1], 0).into(), credentials)?;
    let address = listener.local_addr()?.to_string();
    let handler = post(async |Extension(peer): Extension<PeerIdentity>| Postcard(peer.name));
    let roles_by_path: [(_, &[Role]); 4] = [
        ("/origin/x", &[Role::Origin]),
        ("/edge/x", &[Role::Origin, Role::Edge]),
        ("/admin/x", &[Role::Origin, Role::Admin]),
        ("/steering/x", &[Role::Origin, Role::Admin, Role::Steering]),
    ];
    let mut routes = Routes::default();
    for (path, roles) in roles_by_path {
        let limits = Limits::CONTROL;
        routes = routes.add_route(
            Route {
                path,
                roles,
                limits,
            },
            handler.clone(),
        );
    }
    tokio::spawn(listener.serve(
        routes,
        |peer| &*peer.name == "revoked",
        |_, _, mut stream| {
            tokio::spawn(async move { stream.write_u8(1).await });
        },
    ));
    Ok(Endpoint { name, address })
}

async fn call_origin(
    credentials: &Credentials,
    endpoint: &Endpoint,
    path: &str,
) -> Result<String, rpc::Error> {
    rpc::Client::new(credentials.clone())
        .call(endpoint, Role::Origin, path, &())
        .await
}

#[tokio::test]
async fn each_role_reaches_only_its_paths_and_protocols() -> Result<()> {
    let authority = Authority::generate()?;
    let origin = start_server(issue_credentials(&authority, Role::Origin, "server")?)?;
    for (role, name, expected_paths, expected_protocol) in [
        (Role::Origin, "a", [true; 4], Some(Protocol::Consensus)),
        (
            Role::Edge,
            "a.origin",
            [false, true, false, false],
            Some(Protocol::Relay),
        ),
        (Role::Edge, "revoked", [false; 4], None),
        (Role::Admin, "a", [false, false, true, true], None),
        (Role::Steering, "a", [false, false, false, true], None),
    ] {
        let credentials = issue_credentials(&authority, role, name)?;
        for (path, is_allowed) in ["/origin/x", "/edge/x", "/admin/x", "/steering/x"]
            .into_iter()
            .zip(expected_paths)
        {
            match call_origin(&credentials, &origin, path).await {
                Ok(reply) if is_allowed => assert_eq!(reply, name),
                Err(rpc::Error::Status {
                    status: StatusCode::FORBIDDEN,
                    ..
                }) if !is_allowed => {}
                Err(_) if name == "revoked" => {}
                result => panic!("{role} {name} {path}: {result:?}"),
            }
        }
        for protocol in [Protocol::Relay, Protocol::Consensus] {
            let mut stream = credentials.connect(&origin, Role::Origin, protocol).await?;
            assert_eq!(
                stream.read_u8().await.is_ok(),
                expected_protocol == Some(protocol),
                "{role} {name} {protocol:?}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn only_a_peer_that_is_not_revoked_learns_that_a_route_is_unknown() -> Result<()> {
    let authority = Authority::generate()?;
    let origin = start_server(issue_credentials(&authority, Role::Origin, "server")?)?;
    for (name, expected_status) in [
        ("a", StatusCode::NOT_FOUND),
        ("revoked", StatusCode::FORBIDDEN),
    ] {
        let credentials = issue_credentials(&authority, Role::Edge, name)?;
        match call_origin(&credentials, &origin, "/undeclared").await {
            Err(rpc::Error::Status { status, .. }) => assert_eq!(status, expected_status, "{name}"),
            // The periodic check can close the connection first.
            Err(_) if name == "revoked" => {}
            result => panic!("{name}: {result:?}"),
        }
    }
    Ok(())
}

#[tokio::test]
async fn wrong_role_name_or_authority_fails_the_handshake() -> Result<()> {
    let (authority, foreign_authority) = (Authority::generate()?, Authority::generate()?);
    let client = issue_credentials(&authority, Role::Edge, "client")?;
    for (issuer, role, name) in [
        (&authority, Role::Edge, "server"),
        (&authority, Role::Origin, "other"),
        (&foreign_authority, Role::Origin, "server"),
    ] {
        let endpoint = Endpoint {
            name: "server".into(),
            ..start_server(issue_credentials(issuer, role, name)?)?
        };
        assert!(matches!(
            call_origin(&client, &endpoint, "/edge/x").await,
            Err(rpc::Error::Connect(_))
        ));
    }

    let origin = start_server(issue_credentials(&authority, Role::Origin, "server")?)?;
    let foreign = foreign_authority.issue_credential(
        Role::Origin,
        "client",
        Duration::from_hours(1),
        &Default::default(),
    )?;
    let foreign = Credentials::from_pem(
        authority.certificate_pem(),
        &foreign.certificate_pem,
        &foreign.private_key_pem,
    )?;
    assert!(call_origin(&foreign, &origin, "/edge/x").await.is_err());
    Ok(())
}

#[test]
fn token_is_bound_to_its_edge_blob_key_and_lifetime() -> Result<()> {
    let edge = issue_credentials(&Authority::generate()?, Role::Edge, "a")?.identity();
    let (signer, blob) = (TokenSigner::generate(), BlobRef::from_content(b"content"));
    let text = signer.create_manifest(&edge, blob, Vec::new()).token;
    let (token, key) = (Token::parse(&text).unwrap(), signer.get_public_key());
    assert!(key.verify_token(&token, "a", blob));
    assert!(!key.verify_token(&token, "b", blob));
    assert!(!key.verify_token(&token, "a", BlobRef::from_content(b"another")));
    assert!(
        !TokenSigner::generate()
            .get_public_key()
            .verify_token(&token, "a", blob)
    );

    let aged_key = TokenKey {
        age: key.age + TOKEN_LIFETIME * 2,
        ..key
    };
    assert!(!aged_key.verify_token(&token, "a", blob));
    let extended_token = Token::parse(&format!("{}f{}", &text[..16], &text[17..])).unwrap();
    assert!(!aged_key.verify_token(&extended_token, "a", blob));
    Ok(())
}

#[test]
fn token_vector_of_the_specification_verifies() -> Result<()> {
    let key = TokenKey {
        public_key: hex::FromHex::from_hex(
            "03a107bff3ce10be1d70dd18e74bc09967e4d6309ba50d5f1ddc8664125531b8",
        )?,
        age: Duration::from_secs(60),
    };
    let token = Token::parse(
        "03a107bff3ce10be000000000000003c\
         ee17309743a57029e26ddad794e111df13b12cef5c407c43dd97233555474e75\
         9458ad96fc16f30f34eba0bcaf6f03e3b82b72c73bdfcdbc64f9967a7d991e05",
    );
    assert!(key.verify_token(&token.unwrap(), "edge-0", BlobRef::from_content(b"abc")));
    Ok(())
}
