//! One module per subcommand, each with `Arguments` and `run`.

mod archives;
mod backup;
mod block;
mod bootstrap;
mod completions;
mod control;
pub(crate) mod dev;
mod diff;
mod dns;
mod doctor;
mod edge;
mod edge_join;
mod edges;
mod enroll;
mod export;
mod get;
mod history;
mod hold;
mod init;
mod ls;
mod man_pages;
mod origin;
mod origins;
mod proxy;
pub mod publish;
mod recover;
mod remove;
mod restore;
mod revoke;
mod rollback;
mod rotate_ca;
mod rules;
mod settings;
mod stats;
mod status;
mod store;
mod takedown;
mod trace;

use splitkey_origin::node::OriginNode;

use crate::daemon;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine and publish a directory
    Dev(dev::Arguments),
    /// Create a cluster CA and the configurations of the origins and of an administrator
    Init(init::Arguments),
    /// Create the credential and configuration of an edge or another node
    Enroll(enroll::Arguments),
    /// List, invite, drain, weight and move edges
    #[command(subcommand)]
    Edges(edges::Action),
    /// Replace the cluster CA in three steps, without an outage
    RotateCa(rotate_ca::Arguments),
    /// Disconnect a node or a publisher and refuse its credential
    Revoke(revoke::Arguments),
    /// Show the state of the origins and edges
    Status(status::Arguments),
    /// Request a URL, and show where the time went
    Trace(trace::Arguments),
    /// Show who has taken what, by archive, path, network, agent and mode
    Stats(stats::Arguments),
    /// Show who is taking what now, and refresh it
    Top(stats::TopArguments),
    /// Refuse networks at every edge and origin, and close their connections
    Block(block::BlockArguments),
    /// End the blocks of networks, or of a whole list
    Unblock(block::UnblockArguments),
    /// List the blocked networks
    Blocks(block::ListArguments),
    /// Show where the content is kept, or move it to a bucket and back
    Store(store::Arguments),
    /// Print or replace the rules that deny clients or limit their rate and daily bytes
    Rules(rules::Arguments),
    /// Check a configuration, certificates, limits, reachability, quorum and CAA
    Doctor(doctor::Arguments),
    /// Run an origin in the foreground
    Origin(daemon::Arguments),
    /// Run an edge in the foreground, or join a site as one
    Edge(edge::Arguments),
    /// Have a node on this machine reload its certificates, and report the outcome
    Reload(control::Arguments),
    /// Replace an edge or origin on this machine with a new process, without closing its ports
    Restart(control::Arguments),
    /// Add and replace paths from a directory, in one generation
    Publish(publish::Arguments),
    /// Withdraw paths in one generation
    Remove(remove::Arguments),
    /// Publish an earlier tree as a new generation
    Rollback(rollback::Arguments),
    /// Keep `publish` from changing a prefix, or release it
    Hold(hold::Arguments),
    /// List, add or remove the archives, each of which has its own history
    Archives(archives::Arguments),
    /// Print or replace the site's roots, redirects and headers
    Settings(settings::Arguments),
    /// Withdraw content at every path, in every generation and from the edges' disks
    Takedown(takedown::Arguments),
    /// List the retained generations
    History(history::Arguments),
    /// List published paths
    Ls(ls::Arguments),
    /// List the paths that differ between two generations
    Diff(diff::Arguments),
    /// Write a generation to a plain directory, or update one
    Export(export::Arguments),
    /// Copy the catalog and all retained content to a directory, or update that copy
    Backup(backup::Arguments),
    /// Fill one origin's data directory from a backup, after the loss of all origins
    Restore(restore::Arguments),
    /// Create the cluster, once, from running origins with empty disks
    Bootstrap(bootstrap::Arguments),
    /// List, add and remove origins
    Origins(origins::Arguments),
    /// Restart a cluster that waits for origins or disks that are lost for good
    Recover(recover::Arguments),
    /// Run a DNS server that steers clients to healthy edges
    Dns(daemon::Arguments),
    /// Download a file and verify every byte
    Get(get::Arguments),
    /// Serve sites to this machine's package managers, verified in digest mode
    Proxy(proxy::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
    /// Write the manual pages
    ManPages(man_pages::Arguments),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bootstrap(arguments) => bootstrap::run(arguments).await,
            Self::Origins(arguments) => origins::run(arguments).await,
            Self::Recover(arguments) => recover::run(arguments).await,
            Self::Dev(arguments) => dev::run(arguments).await,
            Self::Init(arguments) => init::run(arguments),
            Self::Enroll(arguments) => enroll::run(arguments).await,
            Self::Edges(action) => edges::run(action).await,
            Self::RotateCa(arguments) => rotate_ca::run(arguments),
            Self::Revoke(arguments) => revoke::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Trace(arguments) => trace::run(arguments).await,
            Self::Stats(arguments) => stats::run(arguments).await,
            Self::Top(arguments) => stats::run_top(arguments).await,
            Self::Block(arguments) => block::run_block(arguments).await,
            Self::Unblock(arguments) => block::run_unblock(arguments).await,
            Self::Blocks(arguments) => block::run_list(arguments).await,
            Self::Store(arguments) => store::run(arguments).await,
            Self::Rules(arguments) => rules::run(arguments).await,
            Self::Doctor(arguments) => doctor::run(arguments).await,
            Self::Origin(arguments) => daemon::run::<OriginNode>(arguments).await,
            Self::Edge(arguments) => edge::run(arguments).await,
            Self::Reload(arguments) => control::run(arguments, daemon::Request::Reload).await,
            Self::Restart(arguments) => control::run(arguments, daemon::Request::Restart).await,
            Self::Publish(arguments) => publish::run(arguments).await,
            Self::Remove(arguments) => remove::run(arguments).await,
            Self::Hold(arguments) => hold::run(arguments).await,
            Self::Archives(arguments) => archives::run(arguments).await,
            Self::Rollback(arguments) => rollback::run(arguments).await,
            Self::Settings(arguments) => settings::run(arguments).await,
            Self::Takedown(arguments) => takedown::run(arguments).await,
            Self::History(arguments) => history::run(arguments).await,
            Self::Ls(arguments) => ls::run(arguments).await,
            Self::Diff(arguments) => diff::run(arguments).await,
            Self::Export(arguments) => export::run(arguments).await,
            Self::Backup(arguments) => backup::run(arguments).await,
            Self::Restore(arguments) => restore::run(arguments).await,
            Self::Dns(arguments) => daemon::run::<splitkey_dns::DnsServer>(arguments).await,
            Self::Get(arguments) => get::run(arguments).await,
            Self::Proxy(arguments) => proxy::run(arguments).await,
            Self::Completions(arguments) => completions::run(arguments),
            Self::ManPages(arguments) => man_pages::run(arguments),
        }
    }
}
