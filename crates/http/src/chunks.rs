//! Chunked framing, for clients that take the end of the connection for the end of a body.

use splitkey_link::digest::Part;

/// Java parses a chunk size as a signed 32-bit integer.
const MAX_CHUNK_LENGTH: u64 = 1 << 30;

/// Returns `parts` with chunked framing and the field lines `trailer`, and appends the first chunk's size line to `head`.
pub(super) fn encode_chunks(parts: Vec<Part>, trailer: &str, head: &mut Vec<u8>) -> Vec<Part> {
    let mut encoded = Vec::with_capacity(2 * parts.len());
    let mut push_chunk = |length: u64, part| {
        if encoded.is_empty() {
            head.extend(format!("{length:x}\r\n").as_bytes());
        } else {
            let text = format!("\r\n{length:x}\r\n");
            encoded.push(Part::Text { text });
        }
        encoded.push(part);
    };
    for part in parts {
        match part {
            Part::Text { ref text } => push_chunk(text.len() as u64, part),
            Part::Range { mut offset, length } => {
                let end = offset + length;
                while offset < end {
                    // Aligned chunks keep records on their grid of file offsets.
                    let length = (MAX_CHUNK_LENGTH - offset % MAX_CHUNK_LENGTH).min(end - offset);
                    push_chunk(length, Part::Range { offset, length });
                    offset += length;
                }
            }
        }
    }
    let text = format_chunked_body_end(trailer);
    encoded.push(Part::Text { text });
    encoded
}

pub(super) fn format_chunked_body_end(trailer: &str) -> String {
    format!("\r\n0\r\n{trailer}\r\n")
}
