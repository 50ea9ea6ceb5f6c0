//! The site that `splitkey dev` serves: its certificates and sample content.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_RSA_SHA256, SignatureAlgorithm,
};
use splitkey_link::read_pem;
use splitkey_tls::CertificateFiles;
use time::{Duration, OffsetDateTime};

use crate::files::{PUBLIC_MODE, SECRET_MODE, write_file};

pub const HOSTNAME: &str = "localhost";
pub const SAMPLE_TEXT_FILE: &str = "hello.txt";
const ESCAPED_IN_PATHS: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'.')
    .remove(b'-')
    .remove(b'_');

/// Issues an ECDSA and an RSA certificate for [`HOSTNAME`], and returns the CA's certificate and
/// their files. An existing CA is kept, so that clients need not trust a new one.
pub fn write_certificates(directory: &Path) -> anyhow::Result<(PathBuf, Vec<CertificateFiles>)> {
    let ca_key = load_or_generate_key(&directory.join("ca.key"), &PKCS_ECDSA_P256_SHA256)?;
    let mut ca_parameters =
        create_parameters("splitkey dev site CA", Vec::new(), Duration::days(3650))?;
    ca_parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    ca_parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let ca_certificate = directory.join("ca.pem");
    if !ca_certificate.exists() {
        write_file(
            &ca_certificate,
            ca_parameters.self_signed(&ca_key)?.pem(),
            PUBLIC_MODE,
        )?;
    }
    let issuer = Issuer::new(ca_parameters, ca_key);

    let mut certificates = Vec::new();
    for (key_type, algorithm) in [
        ("ecdsa", &PKCS_ECDSA_P256_SHA256),
        ("rsa", &PKCS_RSA_SHA256),
    ] {
        let files = CertificateFiles {
            certificate_chain: directory.join(format!("{key_type}.pem")),
            private_key: directory.join(format!("{key_type}.key")),
        };
        let key = load_or_generate_key(&files.private_key, algorithm)?;
        let names = vec![HOSTNAME.into(), "127.0.0.1".into()];
        let mut parameters = create_parameters(HOSTNAME, names, Duration::days(365))?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        write_file(
            &files.certificate_chain,
            parameters.signed_by(&key, &issuer)?.pem(),
            PUBLIC_MODE,
        )?;
        certificates.push(files);
    }
    Ok((ca_certificate, certificates))
}

fn create_parameters(
    common_name: &str,
    names: Vec<String>,
    lifetime: Duration,
) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters.serial_number = Some(rand::random::<u64>().into());
    parameters.not_before = OffsetDateTime::now_utc() - Duration::DAY;
    parameters.not_after = parameters.not_before + lifetime;
    Ok(parameters)
}

fn load_or_generate_key(
    path: &Path,
    algorithm: &'static SignatureAlgorithm,
) -> anyhow::Result<KeyPair> {
    if !path.exists() {
        write_file(
            path,
            KeyPair::generate_for(algorithm)?.serialize_pem(),
            SECRET_MODE,
        )?;
    }
    Ok(KeyPair::from_pem(&read_pem(path)?)?)
}

/// Writes a small tree under `state_directory` and returns its root.
pub fn write_sample_tree(state_directory: &Path) -> anyhow::Result<PathBuf> {
    let root = state_directory.join("sample");
    let greeting = "Hello from splitkey. An edge encrypted this text, and only an origin could authenticate it.\n";
    write_file(&root.join(SAMPLE_TEXT_FILE), greeting, PUBLIC_MODE)?;
    for (path, size) in [
        ("packages/small.bin", 64u32 << 10),
        ("images/large.bin", 16 << 20),
    ] {
        let content: Vec<u8> = (0..size / 4).flat_map(u32::to_le_bytes).collect();
        write_file(&root.join(path), content, PUBLIC_MODE)?;
    }
    Ok(root)
}

/// Returns the URL path, without the leading slash, of a small text file in `tree`. Without one it
/// is the root's listing, because curl refuses to print binary content to a terminal.
pub fn find_example_path(tree: &Path) -> String {
    let is_small_text_file = |entry: &walkdir::DirEntry| {
        entry
            .metadata()
            .is_ok_and(|metadata| metadata.is_file() && (1..=65_536).contains(&metadata.len()))
            && std::fs::read_to_string(entry.path()).is_ok_and(|text| !text.contains('\0'))
    };
    let entry = walkdir::WalkDir::new(tree)
        .min_depth(1)
        .into_iter()
        .filter_entry(|entry| !entry.file_name().as_bytes().starts_with(b"."))
        .take(1000)
        .flatten()
        .find(is_small_text_file);
    let path = entry
        .as_ref()
        .and_then(|entry| entry.path().strip_prefix(tree).ok());
    path.map_or_else(String::new, |path| {
        percent_encode(path.as_os_str().as_bytes(), ESCAPED_IN_PATHS).to_string()
    })
}
