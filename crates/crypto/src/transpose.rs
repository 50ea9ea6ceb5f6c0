//! AVX-512 transposition, shared by the HMAC and CBC kernels.

use std::arch::x86_64::{__m512i, _mm512_shuffle_i64x2};

/// Transposes a 4 by 4 matrix of 128-bit blocks.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn transpose_blocks(rows: [__m512i; 4]) -> [__m512i; 4] {
    let low_01 = _mm512_shuffle_i64x2::<0x44>(rows[0], rows[1]);
    let high_01 = _mm512_shuffle_i64x2::<0xee>(rows[0], rows[1]);
    let low_23 = _mm512_shuffle_i64x2::<0x44>(rows[2], rows[3]);
    let high_23 = _mm512_shuffle_i64x2::<0xee>(rows[2], rows[3]);
    [
        _mm512_shuffle_i64x2::<0x88>(low_01, low_23),
        _mm512_shuffle_i64x2::<0xdd>(low_01, low_23),
        _mm512_shuffle_i64x2::<0x88>(high_01, high_23),
        _mm512_shuffle_i64x2::<0xdd>(high_01, high_23),
    ]
}
