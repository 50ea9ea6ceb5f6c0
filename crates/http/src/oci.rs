//! The media type of an OCI manifest or image index, which only its content gives.

use serde::{Deserialize, de::IgnoredAny};

/// The OCI distribution specification lets registries and clients refuse longer manifests.
pub(super) const MAX_MANIFEST_LENGTH: u64 = 4 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Manifest {
    media_type: Option<String>,
    manifests: Option<IgnoredAny>,
}

/// Returns the `mediaType` of `content`, or the type that its structure implies. Only the types of OCI
/// and Docker are accepted, so that no content chooses a type that a browser runs, or adds a field.
pub fn detect_manifest_type(content: &[u8]) -> String {
    let is_manifest_type = |media_type: &str| {
        let subtype = (media_type.strip_prefix("application/vnd.oci."))
            .or_else(|| media_type.strip_prefix("application/vnd.docker."))
            .and_then(|subtype| subtype.strip_suffix("+json"));
        subtype.is_some_and(|subtype| {
            subtype.len() <= 100
                && (subtype.bytes())
                    .all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte))
        })
    };
    let content = content
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(content);
    match serde_json::from_slice(content) {
        Ok(Manifest {
            media_type: Some(media_type),
            ..
        }) if is_manifest_type(&media_type) => media_type,
        Ok(Manifest {
            media_type: None,
            manifests,
        }) => match manifests {
            Some(_) => "application/vnd.oci.image.index.v1+json".into(),
            None => "application/vnd.oci.image.manifest.v1+json".into(),
        },
        _ => "application/octet-stream".into(),
    }
}
