//! Compares the kernels with AWS-LC and with OpenSSL's integers. `CURVE_TEST_CASES` sets the number of cases.

use openssl::{
    bn::{BigNum, BigNumContext},
    ec::{EcGroup, EcPoint},
    nid::Nid,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    vector::{Limbs, Vector},
    *,
};
use crate::curves::{ORDER, ecdsa::parse_big_endian, x25519::multiply_with_library};

/// Calls `check_case` with a seeded generator.
fn run_scalar_cases(mut check_case: impl FnMut(&mut StdRng)) {
    let case_count = std::env::var("CURVE_TEST_CASES").map_or(2000, |count| count.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(case_count);
    (0..case_count).for_each(|_| check_case(&mut rng));
}

/// Like [`run_scalar_cases`], unless the CPU cannot run the kernels.
fn run_cases(mut check_case: impl FnMut(Ifma, &mut StdRng)) {
    let Some(kernels) = Ifma::detect() else {
        return eprintln!("not run: this CPU lacks AVX-512 IFMA");
    };
    run_scalar_cases(|rng| check_case(kernels, rng));
}

/// Draws `width` bits. Most values are extremes or long runs, which provoke rare carries.
fn draw_limb(rng: &mut StdRng, width: u32) -> u64 {
    let run = (u64::MAX >> rng.random_range(0..64)) << rng.random_range(0..64);
    let small = rng.random_range(0..20);
    let choices = [
        0,
        u64::MAX,
        small,
        !small,
        run,
        !run,
        0x8888_8888_8888_8888,
        rng.random(),
        rng.random(),
    ];
    choices[rng.random_range(0..choices.len())] & (u64::MAX >> (64 - width))
}

/// Draws an integer that is uniform, has extreme limbs, or is next to a multiple of `modulus`.
pub(super) fn draw_words(rng: &mut StdRng, modulus: &Words) -> Words {
    let offset = [rng.random_range(0..20), 0, 0, 0];
    match rng.random_range(0..8) {
        0 | 1 => rng.random(),
        2 => offset,
        3 => [
            modulus[0].wrapping_add(offset[0]).wrapping_sub(10),
            modulus[1],
            modulus[2],
            modulus[3],
        ],
        4 | 5 => join_limbs(&std::array::from_fn(|_| draw_limb(rng, 52)), 52),
        _ => std::array::from_fn(|_| draw_limb(rng, 64)),
    }
}

fn to_integer(limbs: &[u64], width: i32) -> BigNum {
    limbs
        .iter()
        .rev()
        .fold(BigNum::new().unwrap(), |sum, limb| {
            &(&sum << width) + &BigNum::from_slice(&limb.to_be_bytes()).unwrap()
        })
}

fn compute_residue(integer: &BigNum, modulus: &Words) -> Words {
    let mut residue = BigNum::new().unwrap();
    (residue.nnmod(
        integer,
        &to_integer(modulus, 64),
        &mut BigNumContext::new().unwrap(),
    ))
    .unwrap();
    parse_big_endian(&residue.to_vec_padded(32).unwrap().try_into().unwrap())
}

fn draw_residue(rng: &mut StdRng, modulus: &Words) -> Words {
    compute_residue(&to_integer(&draw_words(rng, modulus), 64), modulus)
}

pub(super) fn to_bytes(words: Words) -> [u8; 32] {
    words
        .map(u64::to_le_bytes)
        .as_flattened()
        .try_into()
        .unwrap()
}

#[test]
fn inverses_are_right() {
    run_scalar_cases(|rng| {
        for modulus in [x25519::PRIME, p256::FIELD.words, ORDER] {
            let value = draw_residue(rng, &modulus);
            let inverse = inversion::invert(&value, &modulus);
            let product = &to_integer(&value, 64) * &to_integer(&inverse, 64);
            assert_eq!(
                compute_residue(&product, &modulus),
                [u64::from(value != [0; 4]), 0, 0, 0]
            );
            assert_eq!(
                compute_residue(&to_integer(&inverse, 64), &modulus),
                inverse
            );
        }
    });
}

#[test]
fn x25519_field_is_right_at_the_limb_bounds() {
    use x25519::*;
    run_cases(|_, rng| {
        let limbs: [[u64; 5]; 2] =
            std::array::from_fn(|_| std::array::from_fn(|_| draw_limb(rng, 52)));
        let [left, right] = limbs.map(|limbs| Operand(Limbs::broadcast(limbs)));
        let [a, b] = limbs.map(|limbs| to_integer(&limbs, 51));
        let (product, squared) = (multiply(left, right), square(left));
        assert!(
            (product.get_lane(0).iter().chain(&squared.get_lane(0)))
                .all(|limb| *limb < (1 << 61) - (19 << 10))
        );
        let multiple = add_small_multiple(product, right, Vector::broadcast(121_665));
        for (result, expected) in [
            (left.0, &a + &BigNum::new().unwrap()),
            (product + squared, &(&a + &b) * &a),
            (product + negate(squared), &(&b - &a) * &a),
            (multiple, &(&a + &BigNum::from_u32(121_665).unwrap()) * &b),
        ] {
            assert_eq!(
                to_words(&propagate_carries(result), 0),
                compute_residue(&expected, &PRIME)
            );
        }
    });
}

#[test]
fn p256_arithmetic_is_right_at_the_limb_bounds() {
    use p256::*;
    run_cases(|_, rng| {
        // Both are below 2^259.
        let limbs: [[u64; 5]; 2] =
            std::array::from_fn(|_| [52, 52, 52, 52, 51].map(|width| draw_limb(rng, width)));
        let [left, right] = limbs.map(|limbs| Operand(Limbs::broadcast(limbs)));
        let [a, b] = limbs.map(|limbs| to_integer(&limbs, 52));
        let (mut sum, mut expected) = (Limbs::ZERO, BigNum::new().unwrap());
        let is_negative = rng.random();
        for _ in 0..16 {
            (sum, expected) = match is_negative {
                true => (sum - multiply(left, right), &expected - &(&a * &b)),
                false => (sum + multiply(left, right), &expected + &(&a * &b)),
            };
            let result = reduce(sum).0.get_lane(0);
            assert!(result.iter().all(|limb| *limb < 1 << 52) && result[4] < 1 << 50);
            let difference = &(&to_integer(&result, 52) << 260) - &expected;
            assert_eq!(compute_residue(&difference, &FIELD.words), [0; 4]);
        }
        for modulus in [&FIELD, &GROUP] {
            let factor = draw_residue(rng, &modulus.words);
            // SAFETY: `run_cases` has checked the target features.
            let result =
                unsafe { multiply_and_reduce(left, Operand::from_words(&factor), modulus) };
            let result = to_integer(&result.0.get_lane(0), 52);
            assert!(result < to_integer(&modulus.words, 64));
            let difference = &(&result << 260) - &(&a * &to_integer(&factor, 64));
            assert_eq!(compute_residue(&difference, &modulus.words), [0; 4]);
        }
    });
}

#[test]
fn ladders_equal_the_library() {
    // It has order 8. The drawn points include 0, 1, -1 and their non-canonical forms.
    const LOW_ORDER_POINT: Words = [
        0xaeb8_413b_7c7a_ebe0,
        0x6ac4_9ff1_fae3_5616,
        0xfdb1_329c_eb8d_09da,
        0x00b8_495f_1605_6286,
    ];
    assert_eq!(
        multiply_with_library(&[1; 32], &to_bytes(LOW_ORDER_POINT)),
        [0; 32]
    );
    run_cases(|kernels, rng| {
        let mut inputs = Vec::from_iter(
            (0..rng.random_range(1..=LANE_COUNT))
                .map(|_| [(); 2].map(|()| to_bytes(draw_words(rng, &x25519::PRIME)))),
        );
        if rng.random_ratio(1, 10) {
            inputs[0][1] = to_bytes(LOW_ORDER_POINT);
        }
        let outputs = kernels.run_ladders(&Vec::from_iter(
            inputs.iter().map(|[scalar, point]| (scalar, point)),
        ));
        for ([scalar, point], output) in inputs.iter().zip(outputs) {
            let expected = multiply_with_library(scalar, point);
            assert_eq!(
                [output, kernels.run_ladder(scalar, point)],
                [expected; 2],
                "{scalar:x?} * {point:x?}"
            );
        }
    });
}

#[test]
fn signatures_equal_those_of_the_definition() {
    let group = EcGroup::from_curve_name(Nid::X9_62_PRIME256V1).unwrap();
    let mut context = BigNumContext::new().unwrap();
    run_cases(|kernels, rng| {
        let [key, nonce] = [(); 2].map(|()| {
            Some(draw_residue(rng, &ORDER))
                .filter(|words| *words != [0; 4])
                .unwrap_or([1, 0, 0, 0])
        });
        let hash = draw_words(rng, &ORDER);
        let [r, s] = kernels.compute_signature(&key, &nonce, &hash);

        let [key, nonce, hash] = [key, nonce, hash].map(|words| to_integer(&words, 64));
        let (mut point, [mut x, mut y]) = (
            EcPoint::new(&group).unwrap(),
            [(); 2].map(|()| BigNum::new().unwrap()),
        );
        point.mul_generator2(&group, &nonce, &mut context).unwrap();
        point
            .affine_coordinates(&group, &mut x, &mut y, &mut context)
            .unwrap();
        assert_eq!(r, compute_residue(&x, &ORDER), "nonce {nonce}");
        assert_eq!(s, compute_residue(&to_integer(&s, 64), &ORDER));
        let difference = &(&to_integer(&s, 64) * &nonce) - &(&hash + &(&x * &key));
        assert_eq!(
            compute_residue(&difference, &ORDER),
            [0; 4],
            "nonce {nonce}"
        );
    });
}

/// Returns Welch's t for the times of `operation` on `fixed` and on random scalars, in random order.
fn compare_times<T>(fixed: Words, operation: impl Fn(&Words) -> T) -> f64 {
    const SAMPLE_COUNT: usize = 200_000;
    let inputs = Vec::from_iter((0..SAMPLE_COUNT).map(|_| {
        let (is_fixed, mut words): (bool, Words) = rand::random();
        words[3] = words[3].min(ORDER[3] - 1);
        (is_fixed, if is_fixed { fixed } else { words })
    }));
    let mut samples = Vec::from_iter(inputs.iter().map(|(is_fixed, words)| {
        let start = std::time::Instant::now();
        std::hint::black_box(operation(words));
        (start.elapsed(), *is_fixed)
    }));
    // The slowest tenth includes the interrupts.
    samples.sort_by_key(|(time, _)| *time);
    let [(left, left_variance), (right, right_variance)] = [false, true].map(|class| {
        let times = samples[..SAMPLE_COUNT / 10 * 9]
            .iter()
            .filter(|(_, is_fixed)| *is_fixed == class);
        let times = Vec::from_iter(times.map(|(time, _)| time.as_secs_f64()));
        let count = times.len() as f64;
        let mean = times.iter().sum::<f64>() / count;
        (
            mean,
            times.iter().map(|time| (time - mean).powi(2)).sum::<f64>() / count.powi(2),
        )
    });
    (left - right) / (left_variance + right_variance).sqrt()
}

#[test]
#[ignore = "measures time: run it in the release profile after a change of the kernels or the compiler"]
fn time_does_not_depend_on_the_scalar() {
    let (kernels, point) = (Ifma::detect().unwrap(), rand::random());
    for fixed in [
        [1, 0, 0, 0],
        [0x5555_5555_5555_5555; 4],
        [!0, !0, !0, ORDER[3] - 1],
    ] {
        let statistics = [
            compare_times(fixed, |scalar| {
                kernels.run_ladder(&to_bytes(*scalar), &point)
            }),
            compare_times(fixed, |scalar| {
                kernels.run_ladders(&[(&to_bytes(*scalar), &point); LANE_COUNT])
            }),
            compare_times(fixed, |nonce| {
                kernels.compute_signature(&[7; 4], nonce, &[9; 4])
            }),
        ];
        println!("{fixed:x?}: t = {statistics:.1?}");
        assert!(statistics.iter().all(|statistic| statistic.abs() < 4.5));
    }
}
