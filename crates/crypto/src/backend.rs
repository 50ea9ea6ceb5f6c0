//! Run-time selection of the instruction set.

/// An implementation of the batch operations. A value proves that this CPU supports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backend(pub(crate) Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// aws-lc, one record at a time.
    Library,
    /// SHA-NI, AES-NI and SSE4.1.
    Sse,
    /// All of the above and AVX2.
    Avx2,
    /// All of the above, AVX-512F, AVX-512BW and VAES.
    Avx512,
}

impl Backend {
    /// Returns the fastest backend of this CPU.
    pub fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        {
            use std::is_x86_feature_detected as has_feature;
            if has_feature!("sha") && has_feature!("aes") && has_feature!("sse4.1") {
                let is_wide =
                    has_feature!("avx512f") && has_feature!("avx512bw") && has_feature!("vaes");
                return Self(match (has_feature!("avx2"), is_wide) {
                    (true, true) => Level::Avx512,
                    (true, false) => Level::Avx2,
                    (false, _) => Level::Sse,
                });
            }
        }
        Self(Level::Library)
    }

    /// Lists the backends of this CPU, slowest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let levels = [Level::Library, Level::Sse, Level::Avx2, Level::Avx512];
        levels
            .into_iter()
            .filter(|level| *level <= Self::detect().0)
            .map(Self)
    }
}
