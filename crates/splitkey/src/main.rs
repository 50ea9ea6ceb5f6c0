//! CDN whose edges serve HTTPS without the power to alter a response.

#![forbid(unsafe_code)]

use std::{
    io::{self, Write},
    process::ExitCode,
};

use clap::Parser;
use splitkey::{Cli, exit_code};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    match Cli::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        // Standard output was closed, as in `splitkey ls | head`. Shells report SIGPIPE as 141.
        Err(error)
            if error.source().is_none()
                && error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::from(141)
        }
        Err(error) => {
            let _ = writeln!(io::stderr(), "splitkey: {error:#}");
            ExitCode::from(exit_code::get_exit_code(&error))
        }
    }
}
