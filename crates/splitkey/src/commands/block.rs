//! `splitkey block`, `splitkey unblock` and `splitkey blocks`.

use std::{
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use splitkey_admin_api::{
    clients::{BLOCKS_SUBJECT, Block, BlockFilter, ChangeBlocks, ConfirmBlocks, ListBlocks},
    format::{format_count, format_names},
};
use splitkey_network::{
    BlockChange, IpNet, MAX_BLOCK_COUNT, parse_network, read_list_file, visit_rows,
};
use splitkey_publisher::PublishError;

use crate::{
    admin::{Admin, AdminArguments, is_superseded},
    table::format_table,
};

const CONFLICT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("source").required(true).multiple(true)))]
pub struct BlockArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Networks or addresses, such as 192.0.2.0/24
    #[arg(group = "source", value_name = "CIDR", value_parser = parse_network)]
    networks: Vec<IpNet>,
    /// A file with one network per line. Headings, comments and other columns are ignored
    #[arg(group = "source", long)]
    file: Option<PathBuf>,
    /// End the block after this time, such as 12h or 7d [default: never]
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_block_duration)]
    duration: Option<Duration>,
    /// The list that gets the networks [default: manual]
    #[arg(long, value_name = "NAME")]
    list: Option<String>,
    /// Unblock the list's other networks
    #[arg(long, requires = "list")]
    replace: bool,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("subject").required(true).multiple(true)))]
pub struct UnblockArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Networks, exactly as they were blocked
    #[arg(group = "subject", value_name = "CIDR", value_parser = parse_network)]
    networks: Vec<IpNet>,
    /// Change only this list. Without CIDR, remove all of it
    #[arg(group = "subject", long, value_name = "NAME")]
    list: Option<String>,
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    admin: AdminArguments,
    /// Print only the blocks that overlap these networks or addresses
    #[arg(value_name = "CIDR", value_parser = parse_network)]
    networks: Vec<IpNet>,
    /// Print only this list
    #[arg(long, value_name = "NAME")]
    list: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn parse_block_duration(text: &str) -> anyhow::Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration.as_secs() > 0, "expected at least 1s");
    Ok(duration)
}

fn read_networks(path: &Path) -> anyhow::Result<Vec<IpNet>> {
    let mut networks = Vec::new();
    visit_rows(&read_list_file(path)?, |row| {
        networks.push(row.network);
        ensure!(
            networks.len() <= MAX_BLOCK_COUNT,
            "a site can block at most {MAX_BLOCK_COUNT} networks"
        );
        Ok(())
    })?;
    // With --replace, a failed download of the list would unblock all of it.
    ensure!(
        !networks.is_empty(),
        "the file has no network; `splitkey unblock --list NAME` removes a list"
    );
    Ok(networks)
}

pub async fn run_block(arguments: BlockArguments) -> anyhow::Result<()> {
    let mut networks = arguments.networks;
    if let Some(path) = &arguments.file {
        networks.extend(read_networks(path).with_context(|| path.display().to_string())?);
    }
    networks.sort_unstable();
    networks.dedup();
    if let Some(network) = networks.iter().find(|network| network.prefix_len() == 0) {
        anyhow::bail!("{network} has every client; a rule can deny them with a message");
    }
    let list = arguments.list.unwrap_or("manual".into());
    splitkey_link::validate_name(&list).context("--list")?;
    let period = (arguments.duration).map_or("without an end".into(), |duration| {
        format!("for {}", humantime::format_duration(duration))
    });
    let outcome = format!(
        "Blocked {} in list {list}, {period}.",
        format_count(networks.len() as u64, "network")
    );
    let change = BlockChange::Add {
        list,
        networks,
        duration: arguments.duration,
        replaces_list: arguments.replace,
    };
    submit_block_change(&Admin::load(&arguments.admin.config).await?, &change).await?;
    print_outcome!("{outcome}");
    Ok(())
}

/// Changes of blocks are ordered, but none depends on what its command has read. So one that a
/// concurrent command has superseded is repeated.
async fn submit_block_change(admin: &Admin, change: &BlockChange) -> anyhow::Result<()> {
    let deadline = Instant::now() + CONFLICT_TIMEOUT;
    loop {
        match admin
            .begin_change()
            .await?
            .submit_or_cancel::<ChangeBlocks>(BLOCKS_SUBJECT, change)
            .await
        {
            Err(error) if is_superseded(&error) && Instant::now() < deadline => {}
            Err(error) => return Err(error),
            Ok(()) => break,
        }
    }
    (confirm_blocks(admin).await).context("the change is stored, but not yet in force everywhere")
}

/// A read group that is cut off keeps serving by its former list.
async fn confirm_blocks(admin: &Admin) -> anyhow::Result<()> {
    match admin.query(|| ConfirmBlocks, &()).await {
        Ok(None) => Ok(()),
        Ok(Some(cause)) => Err(anyhow::Error::msg(cause)),
        // An origin of release 0.5.0.
        Err(error) if (error.downcast_ref()).is_some_and(PublishError::is_unknown_route) => Ok(()),
        Err(error) => Err(error),
    }
}

pub async fn run_unblock(
    UnblockArguments {
        admin,
        networks,
        list,
    }: UnblockArguments,
) -> anyhow::Result<()> {
    let admin = Admin::load(&admin.config).await?;
    let filter = BlockFilter {
        list: list.clone().filter(|_| networks.is_empty()),
        networks: networks.clone(),
    };
    let is_removed = |block: &Block| {
        list.as_ref().is_none_or(|list| *list == block.list)
            && (networks.is_empty() || networks.contains(&block.network))
    };
    let (removed, remaining): (Vec<_>, Vec<_>) =
        (admin.query(|| ListBlocks, &filter).await?.into_iter()).partition(is_removed);
    let remaining = Vec::from_iter(
        remaining
            .iter()
            .map(|block| format!("{} in list {}", block.network, block.list)),
    );
    let remark = match remaining.is_empty() {
        true => String::new(),
        false => format!(
            " Still blocked: {}.",
            format_names(remaining.iter().map(String::as_str))
        ),
    };
    ensure!(
        !removed.is_empty(),
        "no such block exists, so nothing was changed.{remark}"
    );
    let change = match list {
        Some(list) if networks.is_empty() => BlockChange::RemoveList(list),
        list => BlockChange::RemoveNetworks { list, networks },
    };
    submit_block_change(&admin, &change).await?;
    print_outcome!(
        "Removed {}.{remark}",
        format_count(removed.len() as u64, "block")
    );
    Ok(())
}

pub async fn run_list(
    ListArguments {
        admin,
        networks,
        list,
        json,
    }: ListArguments,
) -> anyhow::Result<()> {
    let admin = Admin::load(&admin.config).await?;
    let blocks = admin
        .query(|| ListBlocks, &BlockFilter { list, networks })
        .await?;
    let format_row = |block: &Block| {
        let remaining = block.remaining_seconds.map_or("never".into(), |seconds| {
            format!(
                "in {}",
                humantime::format_duration(Duration::from_secs(seconds))
            )
        });
        [block.network.to_string(), block.list.clone(), remaining]
    };
    let text = match json {
        true => serde_json::to_string(&blocks)? + "\n",
        false => {
            let heading = ["NETWORK", "LIST", "EXPIRES"].map(String::from);
            format_table(&Vec::from_iter(
                std::iter::once(heading).chain(blocks.iter().map(format_row)),
            ))
        }
    };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}
