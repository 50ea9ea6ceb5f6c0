//! CDN whose edges serve HTTPS without the power to alter a response.

use std::process::ExitCode;

use clap::Parser;
use splitkey::{Cli, exit_code};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    match Cli::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("splitkey: {error:#}");
            ExitCode::from(exit_code::get_exit_code(&error))
        }
    }
}
