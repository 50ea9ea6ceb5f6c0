# Baseline

Commit `1c2e4dfc5a10140d9d816e8b990d50fc684102a9`, tagged `baseline`, is the reference for later speed
figures. It is the first commit at which the cluster, the load generator and the benchmark work
together. Every tag and every record comes from aws-lc-rs, one record per call.

It is not a naive build: it already has the multiplexed link, the tag scheduler with lookahead, the
edge's verified memory tier and batched socket writes. A ratio to it therefore shows the kernels and
later tuning, not the architecture.

To compare, build that commit and name both binaries:

    git worktree add ../baseline 1c2e4dfc5a10140d9d816e8b990d50fc684102a9
    cargo build --release --manifest-path ../baseline/Cargo.toml --bin splitkey
    scripts/benchmark large-files --splitkey ../baseline/target/release/splitkey --splitkey target/release/splitkey
