//! Subcommands and configuration files of the `splitkey` binary.

#![forbid(unsafe_code)]
// These macros panic if the descriptor is unwritable.
#![deny(clippy::print_stdout, clippy::print_stderr)]

/// Like `println!`, but ignores a closed standard output, so that the exit code still reports
/// what the command did.
macro_rules! print_outcome {
    ($($argument:tt)*) => {
        drop(std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($argument)*))))
    };
}

pub mod admin;
mod backup;
mod backup_access;
mod backup_pages;
mod commands;
pub mod config;
mod daemon;
mod enrollment;
pub mod exit_code;
mod files;
mod first_bootstrap;
mod issuance;
mod logging;
mod renewal;
mod site_check;
mod table;

use std::io::Write;

use anyhow::Context;

/// Threads of the control runtime (RPC, heartbeats, replication). Data-path workers have their own threads.
const MAX_CONTROL_THREADS: usize = 4;
const CONTROL_THREAD_NAME: &str = "control";
/// Covers the default `relay.max_connections`, and takes 1 MiB of kernel memory.
const DESCRIPTOR_TABLE_SIZE: u64 = 1 << 17;

/// CDN whose edges serve HTTPS without the power to alter a response
#[derive(clap::Parser)]
#[command(name = "splitkey", version)]
pub struct Cli {
    /// Format of the log on standard error; the SPLITKEY_LOG variable sets its level
    #[arg(
        long,
        global = true,
        value_enum,
        default_value_t,
        env = "SPLITKEY_LOG_FORMAT"
    )]
    log_format: logging::LogFormat,
    #[command(subcommand)]
    command: commands::Command,
}

impl Cli {
    /// Sets up the process (log, descriptor limit, runtime) and runs the subcommand to completion.
    pub fn run(self) -> anyhow::Result<()> {
        use commands::Command::{Dns, Edge, Origin, Proxy};
        let is_server = matches!(self.command, Origin(_) | Edge(_) | Dns(_) | Proxy(_));
        logging::initialize_logging(self.log_format, is_server)?;
        commands::dev::exit_with_parent()?;
        let descriptor_limit =
            rlimit::increase_nofile_limit(u64::MAX).context("cannot raise RLIMIT_NOFILE")?;
        if let Origin(_) = self.command {
            // With the default of 1 s, the freed memory of large publishes stays resident beside that of
            // the next ones (journal/bugs/b403-freed-drafts-stay-resident.md).
            mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 100);
            // In KiB. By default, one live block keeps its whole huge page resident.
            mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
        }
        if let Origin(_) | Edge(_) = self.command {
            // Once a process has threads, each doubling of its descriptor table blocks `accept`
            // for an RCU grace period, about 40 ms.
            let last_descriptor = descriptor_limit.min(DESCRIPTOR_TABLE_SIZE) as i32 - 1;
            rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor)
                .context("cannot grow the descriptor table")?;
            // This reads tens of megabytes, which must not delay the start.
            std::thread::spawn(|| {
                if let Err(error) = splitkey_link::map_code_with_huge_pages() {
                    tracing::debug!(%error, "cannot map the code with huge pages");
                }
            });
        }
        let core_count = std::thread::available_parallelism()?.get();
        let thread_count = match self.command {
            // Its control tasks are few and short. Each would wake a second thread for nothing.
            Edge(_) => 1,
            _ => core_count.clamp(2, MAX_CONTROL_THREADS),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(CONTROL_THREAD_NAME)
            .enable_all()
            .build()?;
        splitkey_link::retain_blocking_threads(runtime.handle());
        let result = runtime.block_on(site_check::run_command(self.command.run()));
        runtime.shutdown_background();
        let _ = logging::LogOutput.flush();
        result
    }
}
