//! Sizes in configuration files.

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, de::Error};

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a size with a unit, such as \"8 GiB\"")]
enum SizeValue {
    Number(u64),
    Text(String),
}

/// For `deserialize_with`. The library alone would read a bare number, and a unit of bits, as bytes.
pub fn deserialize_size<'de, D: Deserializer<'de>, T: From<ByteSize>>(
    deserializer: D,
) -> Result<T, D::Error> {
    let text = match SizeValue::deserialize(deserializer)? {
        SizeValue::Number(number) => number.to_string(),
        SizeValue::Text(text) => text,
    };
    let size: ByteSize = text.trim().parse().map_err(D::Error::custom)?;
    let unit = text.trim_matches(|character: char| !character.is_alphabetic());
    if unit.is_empty() && size.as_u64() > 0 {
        return Err(D::Error::custom(format!(
            "size {text} has no unit; expected one such as \"{text} B\" or \"{text} GiB\""
        )));
    }
    if unit.starts_with(char::is_uppercase) && unit.ends_with('b') {
        return Err(D::Error::custom(format!(
            "the unit of {text:?} may mean bits; expected bytes, with a capital B"
        )));
    }
    Ok(size.into())
}

#[cfg(test)]
mod tests {
    use serde::de::{IntoDeserializer, value};

    use super::*;

    fn parse_size<'de>(value: impl IntoDeserializer<'de, value::Error>) -> Option<ByteSize> {
        deserialize_size(value.into_deserializer()).ok()
    }

    #[test]
    fn size_other_than_zero_needs_a_unit_of_bytes() {
        assert_eq!(parse_size("8 GiB"), Some(ByteSize::gib(8)));
        assert_eq!(parse_size(" 500mb "), Some(ByteSize::mb(500)));
        assert_eq!(parse_size(0u64), Some(ByteSize(0)));
        assert_eq!(parse_size(500u64), None);
        for text in ["500", "1.5", "10 Gb", ""] {
            assert_eq!(parse_size(text), None, "{text:?}");
        }
    }
}
