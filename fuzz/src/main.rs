//! The libFuzzer entry point, which `fuzz/run` builds.

#![no_main]

use std::sync::LazyLock;

use splitkey_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let names = TARGETS.each_ref().map(|target| target.name);
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("FUZZ_TARGET is {name:?}; expected one of {names:?}"))
});

libfuzzer_sys::fuzz_target!(
    init: for (index, seed) in (TARGET.create_seeds)().iter().enumerate() {
        std::fs::write(format!("{}/seed-{index}", TARGET.name), seed).unwrap();
    },
    |input: &[u8]| (TARGET.check_input)(input)
);
