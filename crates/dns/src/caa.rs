//! Whether a CAA value keeps an edge operator from obtaining a certificate.
//!
//! An edge answers on the site's addresses, so it passes `http-01` and `tls-alpn-01` validation
//! unless the value restricts the account and the method (RFC 8657).

use hickory_server::proto::rr::rdata::CAA;

/// Describes how `record` lets an edge obtain a certificate. `issuewild` is not examined: CAs
/// validate a wildcard through DNS only.
pub fn find_caa_weakness(record: &CAA) -> Option<String> {
    let value = String::from_utf8_lossy(&record.value);
    let weakness = find_value_weakness(&value).filter(|_| is_issue_record(record))?;
    Some(format!("CAA issue {value:?} {weakness}"))
}

pub fn is_issue_record(record: &CAA) -> bool {
    record.tag.eq_ignore_ascii_case("issue")
}

fn find_value_weakness(value: &str) -> Option<&'static str> {
    let (issuer, parameters) = value.split_once(';').unwrap_or((value, ""));
    let get_values = |expected_key: &str| -> Vec<&str> {
        let pairs = parameters
            .split(';')
            .filter_map(|parameter| parameter.split_once('='));
        pairs
            .filter(|(key, _)| key.trim() == expected_key)
            .map(|(_, value)| value.trim())
            .collect()
    };
    if issuer.trim().is_empty() {
        None
    } else if get_values("accounturi").concat().is_empty() {
        Some("has no accounturi")
    } else if !get_values("validationmethods")
        .join(",")
        .split(',')
        .all(|method| method.starts_with("dns-"))
    {
        Some("does not limit validationmethods to DNS")
    } else {
        None
    }
}
