//! The two ECDSA suites of `split` mode, which rustls lacks. They protect only the Finished messages.
//!
//! rustls cuts the key block into two keys and two IVs. In a CBC suite those positions hold the MAC
//! keys and the encryption keys (RFC 5246, section 6.3).

use std::sync::{LazyLock, Mutex};

use rustls::{
    CipherSuite, CipherSuiteCommon, ConnectionTrafficSecrets, Error, SupportedCipherSuite,
    Tls12CipherSuite,
    crypto::{
        aws_lc_rs::cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        cipher::{
            AeadKey, InboundOpaqueMessage, InboundPlainMessage, KeyBlockShape, MessageDecrypter,
            MessageEncrypter, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload,
            Tls12AeadAlgorithm, UnsupportedOperationError,
        },
    },
};
use splitkey_crypto::{
    AES_BLOCK_LENGTH, CbcJob, CbcKey, HmacJob, HmacKey, MAX_TAIL_LENGTH, MacAlgorithm, OpeningKey,
    Tag, build_header, encrypt_batch, sign_batch,
};

use super::{provider::Sha256Provider, secrets::fill_random};

const ENCRYPTION_KEY_LENGTH: usize = 16;

pub static SUITES: LazyLock<Vec<SupportedCipherSuite>> = LazyLock::new(|| {
    // It has the same key exchange and signatures.
    let SupportedCipherSuite::Tls12(gcm_suite) = TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 else {
        return Vec::new();
    };
    let create_suite = |suite, algorithm: &'static CbcAlgorithm| {
        SupportedCipherSuite::Tls12(Box::leak(Box::new(Tls12CipherSuite {
            common: CipherSuiteCommon {
                suite,
                hash_provider: &Sha256Provider,
                ..gcm_suite.common
            },
            prf_provider: &Sha256Provider,
            aead_alg: algorithm,
            ..*gcm_suite
        })))
    };
    vec![
        create_suite(
            CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256,
            &CbcAlgorithm(MacAlgorithm::Sha256),
        ),
        create_suite(
            CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA,
            &CbcAlgorithm(MacAlgorithm::Sha1),
        ),
    ]
});

struct CbcAlgorithm(MacAlgorithm);

impl Tls12AeadAlgorithm for CbcAlgorithm {
    fn encrypter(&self, mac_key: AeadKey, key: &[u8], _: &[u8]) -> Box<dyn MessageEncrypter> {
        Box::new(CbcEncrypter {
            mac_key: HmacKey::new(self.0, mac_key.as_ref()),
            encryption_key: CbcKey::new(key.as_array().expect("the key block has this shape")),
        })
    }

    fn decrypter(&self, mac_key: AeadKey, key: &[u8]) -> Box<dyn MessageDecrypter> {
        Box::new(CbcDecrypter(
            OpeningKey::new(self.0, mac_key.as_ref(), key).into(),
        ))
    }

    fn key_block_shape(&self) -> KeyBlockShape {
        KeyBlockShape {
            enc_key_len: self.0.tag_length(),
            fixed_iv_len: ENCRYPTION_KEY_LENGTH,
            explicit_nonce_len: 0,
        }
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: &[u8],
        _: &[u8],
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

struct CbcEncrypter {
    mac_key: HmacKey,
    encryption_key: CbcKey,
}

impl MessageEncrypter for CbcEncrypter {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence_number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let mut content = message.payload.to_vec();
        let padded_length = self.encrypted_payload_len(content.len()) - AES_BLOCK_LENGTH;
        let [high, low] = (content.len() as u16).to_be_bytes();
        let job = HmacJob {
            key: &self.mac_key,
            header: build_header(sequence_number, [message.typ.into(), 3, 3, high, low]),
            body: &content,
        };
        let mut tags = [Tag::default()];
        sign_batch(&[job], &mut tags);
        content.extend_from_slice(&tags[0][..self.mac_key.algorithm().tag_length()]);
        // TLS padding is n bytes of value n - 1.
        content.resize(padded_length, (padded_length - content.len() - 1) as u8);

        let mut iv = [0; AES_BLOCK_LENGTH];
        fill_random(&mut iv)?;
        let mut payload = PrefixedPayload::with_capacity(iv.len() + content.len());
        payload.extend_from_slice(&iv);
        payload.extend_from_slice(&content);
        encrypt_batch(std::iter::once(CbcJob {
            key: &self.encryption_key,
            iv,
            body: &content,
            tail: [0; MAX_TAIL_LENGTH],
            output: &mut payload.as_mut()[iv.len()..],
        }));
        Ok(OutboundOpaqueMessage::new(
            message.typ,
            message.version,
            payload,
        ))
    }

    fn encrypted_payload_len(&self, plaintext_length: usize) -> usize {
        let unpadded_length = plaintext_length + self.mac_key.algorithm().tag_length();
        AES_BLOCK_LENGTH + (unpadded_length + 1).next_multiple_of(AES_BLOCK_LENGTH)
    }
}

/// The mutex is never locked. It only makes the key `Sync`, as the trait requires.
struct CbcDecrypter(Mutex<OpeningKey>);

impl MessageDecrypter for CbcDecrypter {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence_number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let key = self.0.get_mut().map_err(|_| Error::DecryptError)?;
        let mut plaintext = Vec::new();
        key.open_record(
            sequence_number,
            message.typ.into(),
            &message.payload,
            &mut plaintext,
        )
        .map_err(|_| Error::DecryptError)?;
        message.payload.truncate(plaintext.len());
        message.payload.copy_from_slice(&plaintext);
        Ok(message.into_plain_message())
    }
}
