//! The `Accept` field (RFC 9110, section 12.5.1).

use super::request::split_list;

/// Returns the weight, in thousandths, of the most specific range of `accept` that matches
/// `media_type`. Parameters other than `q` are ignored.
pub(super) fn get_weight(accept: &[u8], media_type: &str) -> u16 {
    let media_type = media_type.split(';').next().unwrap_or_default().trim();
    let main_type = media_type.split('/').next().unwrap_or_default();
    let matches = split_list(accept).filter_map(|element| {
        let mut parts = str::from_utf8(element).ok()?.split(';').map(str::trim);
        let specificity = match parts.next()? {
            "*/*" => 0,
            range if range.eq_ignore_ascii_case(media_type) => 2,
            range if range.strip_suffix("/*")?.eq_ignore_ascii_case(main_type) => 1,
            _ => return None,
        };
        let weight = parts.find_map(|part| part.strip_prefix(['q', 'Q'])?.strip_prefix('='));
        let weight: f32 = weight.unwrap_or("1").parse().ok()?;
        Some((specificity, (weight.min(1.0) * 1000.0).round() as u16))
    });
    matches.max().map_or(0, |(_, weight)| weight)
}
