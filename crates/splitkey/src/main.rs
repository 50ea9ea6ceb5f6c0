//! CDN whose edges serve HTTPS without the power to alter a response.

#![forbid(unsafe_code)]

use std::io::{self, Write};

use clap::Parser;
use splitkey::{Cli, exit_code};
use splitkey_allocator::CachingAllocator;

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

fn main() {
    let code = match Cli::parse().run() {
        Ok(()) => 0,
        // Standard output was closed, as in `splitkey ls | head`. Shells report SIGPIPE as 141.
        Err(error)
            if error.source().is_none()
                && error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            141
        }
        Err(error) => {
            let _ = writeln!(io::stderr(), "splitkey: {error:#}");
            exit_code::get_exit_code(&error)
        }
    };
    let _ = io::stdout().flush();
    // Other threads still run, so `_exit` skips the libraries' destructors. After AWS-LC's, a
    // thread's first request for random bytes aborts the process.
    signal_hook::low_level::exit(code.into())
}
