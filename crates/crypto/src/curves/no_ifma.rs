//! The interface of the kernels, on architectures that have none.

use super::{LANE_COUNT, Words};

#[derive(Clone, Copy)]
pub enum Ifma {}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn run_ladder(self, _: &[u8; 32], _: &[u8; 32]) -> [u8; 32] {
        match self {}
    }

    pub fn run_ladders(self, _: &[(&[u8; 32], &[u8; 32])]) -> [[u8; 32]; LANE_COUNT] {
        match self {}
    }

    pub fn compute_signature(self, _: &Words, _: &Words, _: &Words) -> [Words; 2] {
        match self {}
    }
}
