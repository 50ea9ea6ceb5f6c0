//! The probes and replies on a connection after `ServeBarrier`. No I/O.
//!
//! Both have a fixed length, and are sealed under a key that is exported from the TLS session. The
//! responder seals reply `n` after it has opened probe `n`, which only the requester can create. So a
//! reply cannot be older than its probe.

use std::io;

use splitkey_link::{MESSAGE_TAG_LENGTH, MessageCipher};

use crate::consensus::{metrics::METRICS, position::Position};

pub const EXPORTER_LABEL: &[u8] = b"EXPORTER-splitkey-barrier";
pub const REPLY_LENGTH: usize = 128 + MESSAGE_TAG_LENGTH;

/// Only a tag.
pub type ProbeFrame = [u8; MESSAGE_TAG_LENGTH];
/// A position, its `acknowledged` and its count of neutral entries in postcard, padded with zeros. Release
/// 0.5.0 sends no count, which reads as zero.
pub type ReplyFrame = [u8; REPLY_LENGTH];

pub fn seal_probe(cipher: &mut MessageCipher) -> ProbeFrame {
    let mut probe = ProbeFrame::default();
    cipher.seal_message(&mut probe);
    METRICS.sent_bytes.inc_by(probe.len() as u64);
    probe
}

/// Calls `sample_position` only once `probe` is authenticated.
pub fn answer_probe(
    cipher: &mut MessageCipher,
    mut probe: ProbeFrame,
    sample_position: impl FnOnce() -> Position,
) -> io::Result<ReplyFrame> {
    cipher.open_message(&mut probe)?;
    let (position, mut reply) = (sample_position(), [0; REPLY_LENGTH]);
    let payload = &mut reply[..REPLY_LENGTH - MESSAGE_TAG_LENGTH];
    let neutral_count = u16::try_from(position.count_neutral_entries()).unwrap_or(u16::MAX);
    postcard::to_slice(&(position, position.acknowledged, neutral_count), payload)
        .expect("a position has at most 127 bytes");
    cipher.seal_message(&mut reply);
    METRICS.sent_bytes.inc_by(reply.len() as u64);
    Ok(reply)
}

pub fn open_reply(cipher: &mut MessageCipher, mut reply: ReplyFrame) -> io::Result<Position> {
    let (position, acknowledged, neutral_count): (Position, _, u16) =
        postcard::from_bytes(cipher.open_message(&mut reply)?)
            .map_err(|error| io::Error::other(format!("malformed barrier reply: {error:?}")))?;
    Ok(Position {
        acknowledged,
        last_change_index: (position.committed)
            .and_then(|committed| committed.index.checked_sub(neutral_count.into())),
        ..position
    })
}

#[cfg(test)]
mod tests {
    use splitkey_link::Side;

    use super::*;
    use crate::consensus::types::{LeaderId, LogId};

    fn create_ciphers() -> [MessageCipher; 2] {
        [Side::Client, Side::Server].map(|side| MessageCipher::new([3; 16], side))
    }

    #[test]
    fn longest_position_fits_in_a_reply() {
        let leader_id = LeaderId {
            term: u64::MAX,
            node_id: u64::MAX,
        };
        let create_log_id = |offset| Some(LogId::new(leader_id, u64::MAX - offset));
        let position = Position {
            node_id: u64::MAX,
            vote: Some(leader_id),
            last_log_id: create_log_id(0),
            committed: create_log_id(1),
            acknowledged: create_log_id(2),
            last_change_index: Some(u64::MAX - 60_000),
        };
        let [mut requester, mut responder] = create_ciphers();
        let reply = answer_probe(&mut responder, seal_probe(&mut requester), || position).unwrap();
        assert_eq!(open_reply(&mut requester, reply).unwrap(), position);
    }

    #[test]
    fn replayed_probe_gets_no_reply_in_advance() {
        let [mut requester, mut responder] = create_ciphers();
        let probe = seal_probe(&mut requester);
        answer_probe(&mut responder, probe, Position::default).unwrap();
        assert!(answer_probe(&mut responder, probe, || unreachable!()).is_err());
    }
}
