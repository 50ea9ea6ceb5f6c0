//! Compares both ladders of `x25519.rs` with AWS-LC on any CPU, by compiling that file over emulated vectors.
//! A CPU with AVX-512 IFMA also runs the real kernels on the same inputs.

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    Ifma, LANE_COUNT, Words, hide_value, inversion, join_limbs, split_words,
    tests::{draw_words, to_bytes},
};
use crate::curves::x25519::multiply_with_library;

#[path = "emulated_vector.rs"]
mod vector;
#[allow(clippy::duplicate_mod)]
#[path = "x25519.rs"]
mod x25519;

/// Multiplies each of `points` by several scalars, and returns the products.
fn check_points(points: impl IntoIterator<Item = Words>, scalar_count: usize) -> Vec<[u8; 32]> {
    let (mut rng, mut products) = (StdRng::seed_from_u64(1), Vec::new());
    let mut inputs = Vec::new();
    for point in points {
        for _ in 0..scalar_count {
            inputs.push([draw_words(&mut rng, &x25519::PRIME), point].map(to_bytes));
        }
    }
    let mut remaining_inputs = &inputs[..];
    while !remaining_inputs.is_empty() {
        let batch_size = rng.random_range(1..=LANE_COUNT).min(remaining_inputs.len());
        let batch = remaining_inputs.split_off(..batch_size).unwrap();
        let batch = Vec::from_iter(batch.iter().map(|[scalar, point]| (scalar, point)));
        let emulated_outputs = x25519::run_ladders(&batch);
        let real_outputs = Ifma::detect().map(|kernels| (kernels, kernels.run_ladders(&batch)));
        for (index, (scalar, point)) in batch.into_iter().enumerate() {
            let expected = multiply_with_library(scalar, point);
            let mut outputs = vec![emulated_outputs[index], x25519::run_ladder(scalar, point)];
            if let Some((kernels, real_outputs)) = real_outputs {
                outputs.extend([real_outputs[index], kernels.run_ladder(scalar, point)]);
            }
            assert_eq!(
                outputs,
                vec![expected; outputs.len()],
                "{scalar:x?} * {point:x?}"
            );
            products.push(expected);
        }
    }
    products
}

/// X25519 ignores bit 255 of a point.
fn add_high_bit_variant(point: Words) -> [Words; 2] {
    [point, [point[0], point[1], point[2], point[3] | 1 << 63]]
}

fn add_to_prime(offset: i64) -> Words {
    let [low, rest @ ..] = x25519::PRIME;
    [low.strict_add_signed(offset), rest[0], rest[1], rest[2]]
}

#[test]
fn ladders_give_zero_for_every_encoding_of_a_point_of_small_order() {
    let points = [
        [0; 4],
        [1, 0, 0, 0],
        add_to_prime(-1),
        add_to_prime(0),
        add_to_prime(1),
        // These two have order 8.
        [
            0xaeb8_413b_7c7a_ebe0,
            0x6ac4_9ff1_fae3_5616,
            0xfdb1_329c_eb8d_09da,
            0x00b8_495f_1605_6286,
        ],
        [
            0x248c_50a3_bc95_9c5f,
            0x5bef_839c_55b1_d0b1,
            0x868e_1c58_c45c_4404,
            0x5711_9fd0_dd4e_22d8,
        ],
    ];
    let products = check_points(points.into_iter().flat_map(add_high_bit_variant), 5);
    assert_eq!(products, [[0; 32]; 70]);
}

#[test]
fn ladders_equal_the_library_for_every_non_canonical_residue() {
    let points = (2..19).flat_map(|offset| [add_to_prime(offset), [offset as u64, 0, 0, 0]]);
    let products = check_points(points.flat_map(add_high_bit_variant), 3);
    assert!(products.len() == 204 && !products.contains(&[0; 32]));
}

#[test]
fn ladders_equal_the_library_for_random_points_and_extreme_limbs() {
    let mut rng = StdRng::seed_from_u64(2);
    let points = (0..2000).map(|_| draw_words(&mut rng, &x25519::PRIME));
    assert_eq!(check_points(points, 1).len(), 2000);
}
