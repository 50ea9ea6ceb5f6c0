//! Fuzz targets. Each module has valid seed inputs, and a check that panics on a violated property.
//! `fuzz/run` drives one with libFuzzer; the test runs all of them on seeded mutations.

mod bucket_key;
mod cache_file_name;
mod catalog_snapshot;
mod change_list;
mod cidr_map;
mod client_rules;
mod cluster_notice;
mod expected_cluster;
mod frames;
mod http_request;
mod join_token;
mod manifest;
mod network_list;
mod sealed_records;
mod verified_stream;

pub struct Target {
    pub name: &'static str,
    pub create_seeds: fn() -> Vec<Vec<u8>>,
    pub check_input: fn(&[u8]),
}

macro_rules! list_targets {
    ($($module:ident)*) => {
        [$(Target {
            name: stringify!($module),
            create_seeds: $module::create_seeds,
            check_input: $module::check_input,
        }),*]
    };
}

pub static TARGETS: [Target; 15] = list_targets!(bucket_key cache_file_name catalog_snapshot change_list cidr_map client_rules cluster_notice expected_cluster frames http_request join_token manifest network_list sealed_records verified_stream);

#[test]
fn targets_hold_on_mutations_of_their_seeds() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    let mut random = StdRng::seed_from_u64(1);
    for target in &TARGETS {
        for mut input in (target.create_seeds)().into_iter().cycle().take(3000) {
            for _ in 0..random.random_range(0..4) {
                let start = random.random_range(0..=input.len());
                let end = input.len().min(start + random.random_range(0..2));
                input.splice(start..end, random.random_bool(0.8).then(|| random.random()));
            }
            (target.check_input)(&input);
        }
    }
}
