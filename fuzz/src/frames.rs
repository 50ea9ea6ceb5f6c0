//! A decoded frame survives encoding, has the length that it consumed, and no prefix of it decodes.

use splitkey_link::frame::{CloseReason, EdgeFrame, OriginFrame, Splice};
use splitkey_store::BlobRef;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![Vec::new(); 2];
    let client_address = ([192, 0, 2, 1], 1).into();
    for frame in [
        EdgeFrame::Open { client_address },
        EdgeFrame::ClientData(b"data"),
        EdgeFrame::Credit { drained: 1 },
    ] {
        frame.encode(1, &mut seeds[0]);
    }
    let (blob, tag) = (BlobRef::from_content(b"body"), &[0; 20]);
    for frame in [
        OriginFrame::KeyGrant {
            key: &[0; 16],
            tag_length: 20,
        },
        OriginFrame::Literal {
            content_type: 23,
            tag,
            plaintext: b"head",
        },
        OriginFrame::Splice(Splice {
            blob,
            offset: 0,
            length: 4,
            range_end: 4,
            tags: tag,
        }),
        OriginFrame::Close(CloseReason::Finished),
    ] {
        frame.encode(1, &mut seeds[1]);
    }
    seeds
}

pub fn check_input(input: &[u8]) {
    macro_rules! check_frames {
        ($Frame:ident) => {
            let (mut remaining, mut encoded_length) = (input, 0);
            while let Ok(Some((id, frame))) = $Frame::decode(&mut remaining) {
                let mut encoded = Vec::new();
                frame.encode(id, &mut encoded);
                encoded_length += encoded.len();
                assert!($Frame::decode(&mut &encoded[..]) == Ok(Some((id, frame))));
                assert!($Frame::decode(&mut &encoded[..encoded.len() - 1]) == Ok(None));
            }
            assert_eq!(encoded_length + remaining.len(), input.len());
        };
    }
    check_frames!(EdgeFrame);
    check_frames!(OriginFrame);
}
